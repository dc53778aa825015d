# J2: a distant rewind is refused under overlapping faults (open)

**Found by:** A model's runs with [dense faults](../dense-faults.md).

**How it shows:** The edge's shield is paused at a request, and the next shield's origin 0.3 s later. At 240 ms from the
origins the request gets 503: `distant_rewind_under_overlapping_pauses.py`. At 160 ms it was served after 0.84 and 0.87 s.

**Cause:** Each of the two detections takes a round trip and at least 120 ms, and the fetch another round trip. That
exceeds the 850 ms that the edge waits.

**Attempt:** The silence timeout includes a round trip, but starts at the last answer, so it counts that round trip twice. The
variant `early-silence` of `experiments/edge-variants/overload-options.patch` starts it when the probe was sent. With the origin
paused 0.1, 0.2 and 0.3 s after the shield, all nine requests were served, the slowest after 0.83 s. The tests and simulations of the relay
and the shield pass with it. Also asking a second origin at once (`early-repeat`) gave 0.74 to 0.86 s.

**Not landed:** The margin is 20 ms, and the change makes every node leave a distant upstream sooner. The scenarios that check P5a and D1 on
distant paths, under load, have not run with it. That is the next step. Asking two origins at once would avoid the second detection, but breaks P5a.
