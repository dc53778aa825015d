# Every scenario on one commit

The figures in the docs come from several commits, because admission, hedging and steering kept
changing. So every scenario except the soak ran again at 498fb19, with seeds 1 to 3, once each, on 24
VMs with 8 vCPUs. Only `edge-overload` was pinned. Of 63 runs, 48 passed, 10 were void and 5 failed a
join gate. No valid run broke P1 to P5.

| Scenario | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| `cold-start-storm`, `goal`, `match`, `origin-failover`, `origin-loss`, `provider-failover`, `random`, `rewind-surge`, `rolling-restart`, `shield-faults`, `shield-region-loss` and the three `shield-overload` files | Passed | Passed | Passed |
| `origin-disks` | Void; acknowledgement p99 156 ms | Passed | Passed |
| `miss-storm` | Passed | Void; all limits met | Void; all limits met |
| `cold-edge` | Void; join 778 ms at p50, 2,294 at p99 | Passed | Void; all limits met |
| `edge-overload` | Void; all limits met | Void; all limits met | Void; join p50 533 ms |
| `steer-and-drain` | Join 565 and 2,015 ms | Passed | Join p50 631 ms |
| `stale-edge` | Void; 50% on time, P3a and P3b missed | Join p50 713 ms | Join 754 and 2,064 ms |
| `misbehaving-viewers` | Void; 25% on time, P3a and P3b missed | Passed | Join p50 533 ms |

One VM ran seed 1 of `origin-disks`, `stale-edge` and `misbehaving-viewers`, and its fleet fell behind
in all three. The edge scenarios need most of 8 vCPUs for their opening ramps, so they should be
judged on a larger machine.

## Dense random faults

`experiments/dense-faults/random-dense.toml` with the new seeds 9000 to 9047: 44 passed. No run broke
P1, P2, P4 or P5a.

| Seed | Violation |
|---|---|
| 9007, 9008, 9013 | P5b, 3 to 17 times, and P3a 4 times in 9008: a shield refused rewinds after 750 ms in its queue, with no overload. This matches the open fault in [shield-admission.md](shield-admission.md). |
| 9042 | P3b, once: a viewer at `edge-3` trailed by 7 parts, 2.1 s after that edge restarted and just as a paused shield resumed. Not diagnosed. |

## A flood beside viewers

For 30 s, 200 connections to each of the 34 listeners of `livetier up` sent a stalled request line, random
bytes, a 200 kB request line or an oversized body: 88,359 connections in all. 400 full-bitrate viewers with
2% churn a second kept every gate, with a lag p99 of 53 ms. No node exceeded 140 MiB, caches included. This
was one run, from a script that is not kept.

## What to do next

1. Give the shield's admission a round trip that excludes its own queue, and replay these seeds.
2. Find why viewers 160 ms from the origins stall on real TCP ([cup-final.md](cup-final.md)). The
   harness's links have no slow start or loss, so no local scenario shows it.
3. Let an edge measure a saturated link, so that `edge.link_mbit_per_s` is unnecessary.

## The suite at 5088216

`bench/scenarios` on a 32-vCPU VM passed 14, 16 and 19 of 24 scenarios with seeds 1 to 3. The four encoder
scenarios did not run, because the VM had no ffmpeg. Of the 23 misses, 9 had only the false P3a of
[a stepped clock](checker.md), by inference. With seed 1, `edge-link-overload`, `shield-overload-cpu`,
`shield-overload-disk` and `shield-region-loss` also broke P4a or P5b, and the cause is unknown.
`shield-region-loss` broke P3b with seed 2, and `edge-overload` failed every seed. The suite has not run since.

## The suite from 8b1e00e to 29c23d0

Every run of `bench/scenarios`, in order, on a 32-vCPU VM whose speed varied by 40% within minutes. From the fourth row on, the rows
at 70% are [10% lighter](edge-scenarios.md#two-corrections-and-their-review), and so is `edge-overload` in that row only.

| Code | Seed | Passed | Misses |
|---|---|---|---|
| 8b1e00e | 1 | 24 of 28 | `goal`: P3a, stalls. `shield-overload-cpu`: P3b. `misbehaving-viewers`: join. `stale-edge`: stalls. |
| 8b1e00e | 2 | 25 of 28 | `steer-and-drain`: P3b. `provider-failover`: resume. `encoder-quorum-loss`: acknowledgement. |
| A draft of be98d7f | 3 | 26 of 29 | `provider-failover`: P3b, resume. `shield-overload-cpu`: P5b, stalls. `stale-edge`: on time. |
| 0ea286f | 1 | 28 of 29 | `edge-overload`: a retry took 1,008 ms |
| c2af1cf | 1 | 28 of 30 | `encoder-quorum-loss`: acknowledgement. `misbehaving-viewers`: join. |
| c2af1cf | 2 | 27 of 30 | `goal`: seek 1,130 ms. `provider-failover`: resume 2,032 ms. `shield-overload-three-edges`: stalls. |
| 64d28ef | 1 | 29 of 30 | `shield-overload-cpu`: P3a |
| 64d28ef | 2 | 28 of 30 | `shield-overload`: P3a. `goal`: stalls. |
| 64d28ef | 3 | 16 of 30 | 6 void. P3b in `provider-failover`; P3a and P3b in `shield-region-loss`; gates in six others. |
| 35c3ded, the four shield overloads, `goal` and `rewind-surge` | 1 to 3 | 7 of 18 | 6 void. `goal`: stalls three times, once with P3a and P3b. P3a in `rewind-surge` and `shield-overload-three-edges`. |
| 29c23d0 | 3 | 26 of 30 | No violation of P1 to P5. `miss-storm`: 14% stalled, in its opening seconds. `edge-overload`: the median first 503 took 852 ms. `shield-overload-cpu`: 2% stalled. `encoder-restart`: 98.8% on time, not diagnosed. |

During the runs of 35c3ded, `/proc/stat` counted 4,880 s of steal against 5,220 s of work, and during those of 29c23d0, 1,360 against 3,410.
Seed 3 of 64d28ef probably had the same cause, but steal was not read then.
The void rule did not catch most of that: it watches the fleet's timers, and a fleet with idle CPUs stays within 20 ms while a busy edge
loses half of its time. The harness should record the steal of each edge's CPU. No run had a wrong byte, a lost part or a fork.

## The suite from 71970cf to f774c86

Every run, in order. Reports now give the steal time of the worst second, which the last column has for the worst scenario.

| Code | Seed | Passed | Misses | Steal, % |
|---|---|---|---|---|
| 71970cf | 1 | 30 of 30 | | About 4 on average |
| a7d9e13 | 2 | 8 of 30 | 17 void. P3b in `provider-failover`, and the acknowledgement gate in four others. | 53 to 73 in every scenario |
| bf7d7a0, on 30 CPUs | 1 | 18 of 30 | 2 void. P3a or P3b in `misbehaving-viewers`, `provider-failover`, `stale-edge` and `steer-and-drain`; P5b in `shield-overload-cpu`; gates in five others. | 28 to 57 in every scenario |
| 4ad0fc0, on 30 CPUs | 3 | 29 of 30 | `misbehaving-viewers`: join p50 557 ms | 37 |
| e587524 | 1 | 30 of 30 | | 8 |
| **f774c86** | 1 | 30 of 30 | | 2 |
| **f774c86** | 2 | 29 of 30 | `misbehaving-viewers`: join p50 573 ms | 5 |
| **f774c86** | 3 | 30 of 30 | | 11 |

The later runs began only after a probe had shown no steal. The changes between these commits do not address the failures under steal, so the later passes do not
close them: a busy edge that loses a third of its processor is overloaded, and still breaks time limits.

A slower opening ramp for `misbehaving-viewers` was proposed, with new joins during the misbehaviour. An independent review rejected it: no other scenario
requires the join gate at that rate, so the miss is a limit of the product. It would accept a split that keeps the burst as a scenario of its own. The file is unchanged.

All 633 tests passed on 2 cores at bf7d7a0, in 27 minutes.
