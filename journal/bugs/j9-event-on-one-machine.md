# J9 and J6: the event's faults on one machine (open)

A model wrote the event's schedule as `bench/event-on-one-machine.toml`. The version for real machines is unchanged. **No run
has passed.** The first four used a debug build, on cores that compilers and other tests shared, and none was valid.

| Topology | Players | Cores | Result |
|---|---|---|---|
| 131 nodes, all links proxied; the first 80 s | 3,000 | 4 | The proxies lagged by seconds, and no viewer played. Stopped. |
| 131 nodes, 13 edges proxied; the first 80 s | 3,000 | 6 | The cores were saturated, and the nodes took 5.5 of them even after the players had left. Most viewers stalled, and the fleet counted 30 violations. Stopped before a report. |
| 3 origins, 8 shields, 12 edges; the whole schedule | 6,000 | 6, at last 3 | The fleet lagged by 6 s at p99. Failed with 40 gaps (P2a) from 196 to 218 s, after edges had failed every reload since 158 s. P1, P2b to P2d and P4a held. |
| The same | 600 | 3 | Void: the fleet lagged by 213 ms. P1, P2 and P4a held, over 2.3 million responses and 11,470 audited objects. P3, P5, D1, D3 and D4 missed time limits. |

The 40 gaps are of the same kind as the event's 442: the playlist starts after the segment that the viewer needs. All 40 followed a
plain reload, which points to C3.

A release build of 317e374 then ran it once with 20,000 players on 32 cores, and failed. P1 to P5 held with no gap, but P4b was not
checked. D3, D4 and D5 failed and D1 was void: 70.96% of the players were free of stalls, 99.11% of the parts were on time, and
players resumed 2,081 ms after a silence. The cause was not diagnosed.

The final code (a6658eb) ran it with `--viewers 6000` on 18 cores, beside other tests. The run was void. P1, P2 and P4a held over 11.6 million
bodies, with no gap. P3, P5, D1, D3 and D5 first missed their time limits from 274.5 to 280 s, and D4 failed too. At 275 s all nodes of
provider a restart at once, which on one machine takes CPU time from every other node.

On all 32 cores the same run failed. P1, P2, P3a, P4a and P5a held with no gap. P3b, P5b and D1 were void, from 276 s. D3, D4 and D5 failed:
94.33% of the parts were on time, and 17.42% of the players were free of stalls. The worst 10 s again included the restart. The hypervisor
withheld up to 20% of one edge's CPU time. No run without that restart has confirmed the explanation.

Two later runs on 32 vCPUs used a build of about 1bb833a6. With 120 edges and 100,000 players the steady state took 65% of the machine, the rewind surge
saturated it, and the run was void. We then cut the scenario to 24 edges and 48,000 players, which passed every promise and gate, the rewinders
included. That is an easier test, because a shield serves 2 to 4 edges instead of 9 to 18, so the larger one remains as an open case.

**Test:** `tests/cases/run J9`, which needs an idle machine.

## J6: unexplained P4a and P5b failures

`edge-link-overload`, `shield-overload-cpu` and `shield-overload-disk` each ran once at full load without breaking P4a or P5b. So
did `shield-region-loss` with its original crowd, in a void run. The two starved runs above broke P5b thousands of times, so lack
of CPU time can explain that half. Nothing reproduced P4a. The acknowledgement of 1,268 ms was not tried again.
