# R46: an edge fell 4 parts behind after two leaders failed in turn

**Found by:** a model that ran `experiments/dense-faults/random-dense.toml` at its full length, with seed 1.

**How it showed:** The leader is killed at 34.2 s and restarts at 36.8 s. Its successor is cut off at 37.3 s. Parts are
acknowledged again within 0.2 s, but an edge beside the origins named none of them for 1.1 s, which breaks P3b. Four of four runs showed it.

**Cause:** The first fault had moved the held fetches of all shields to one origin, which the second fault then silenced. A shield
asks its peers before a second origin, and every peer was waiting for the same origin. The taps show one part's path:

| After its acknowledgement | The shield asks |
|---|---|
| 0.04 s | The local peer |
| 0.25 s | A distant peer |
| 0.88 s | A second origin, which answers in 1 ms |

The first origin had been silent for 500 ms, which counts as conclusive, from 0.18 s. By reading, the distant peer's connection,
which carried other parts, then postponed the next hedge. The guess that the cut-off distant shield mattered was wrong.

**Fix:** Once a near origin has been silent for 500 ms and one peer has had 120 ms, a second origin comes before further peers.
The fetch is checked at that time.

**Failed attempt:** The first version took an origin that had never answered for a near one, and repeated fetches during a cold start on a long
path. `slow_start_of_new_connections_causes_no_second_origin_fetch` caught it.

**Cost:** A stalled origin can cause a second origin fetch where a second peer would have had the part. P5a allows one for each stalled transfer.

**Test:** `shield_asks_one_peer_and_then_a_second_origin_once_its_origin_has_failed`. Two runs of the first 45 s of that
scenario had no violation of P3b or P5a. Both were void, because they had only two cores.
