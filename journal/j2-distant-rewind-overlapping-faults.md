# J2: a distant rewind is refused under overlapping faults (open)

**Found by:** A model's runs with [dense faults](dense-faults.md).

**How it shows:** The edge's shield is paused at a request, and the next shield's origin 0.3 s later. At 240 ms from the
origins the request gets 503: `distant_rewind_under_overlapping_pauses.py`. At 160 ms it was served after 0.84 and 0.87 s.

**Cause:** Each of the two detections takes a round trip and at least 120 ms, and the fetch another round trip. That
exceeds the 850 ms that the edge waits.

**Not fixed:** No fix was built. Asking two origins at once would avoid the second detection, but breaks P5a.
