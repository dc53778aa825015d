# E8: viewers stall after an edge's silent loss (open)

**Found by:** A model tester of the edge.

**How it shows:** Up to 71 of 100 moved viewers stall, depending on the offset of the loss in a segment and on idle CPU time.

**Cause:** The fleet's player waits 2.5 parts for a silent edge, and holds 3. The edge that failed can shorten neither.

**Attempt:** A `PART-HOLD-BACK` of 4 parts (`long-hold-back` in `experiments/edge-variants/overload-options.patch`).

| Loss at | Stalled of 100, with 3 parts | With 4 |
|---|---|---|
| 17.9 s | 0 | 0 |
| 17.5 s | 5 | 0 |
| 17.5 and 17.6 s, in runs that were void for lack of CPU time | 71, 67 | 0, 0 |

**Not landed:** It adds a third to every viewer's hold-back, all the time, and the design's hold-back is 1 s. A viewer that was joining at
the loss still waits 2 s, which broke D4 in each of these runs. The loss of an edge at peak load was not run again.

**Test:** `edge_under_pressure.py failover-silent`, an expected failure.
