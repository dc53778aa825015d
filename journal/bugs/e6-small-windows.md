# E6: players with a small HTTP/2 window stalled during a wave of joins

**Found by:** A model tester of the edge.

**How it showed:** Players with a window of 64 KiB and no hints stalled, while those with a large window did not.

**Cause:** A key frame needs several window updates, and each waited in the interactive queue behind all joining clients.

**Fix:** Input from an established client whose live response waits for flow control has its own queue and time slice.

| `experiments/edge-variants/small-window.toml`, the edge on one CPU | Small windows that never stalled, % |
|---|---|
| Before | 65, 87, 79 |
| At the front of the interactive queue. Not chosen, because it can starve that queue. | 100, 100 |
| **A separate queue** | 100, 99.8 |

No viewer with a large window stalled in any run.

**Cost:** These viewers now get their CPU time during the wave. Of 1,500 arrivals, 721 and 504 joined without a refusal, against 939 in
the one earlier run that was compared.

**Test:** `window_update_of_an_established_client_does_not_queue_with_joins` checks the choice of the queue. It still passed when the
worker never served that queue, so `window_updates_of_an_established_client_are_served` checks that on a running server.
