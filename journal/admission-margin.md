# How many viewers an edge admits when its speed varies

**The problem (SU4, SU1, SU2).** Above its capacity, an edge admitted viewers until 9 to 11% of them stalled. Behind a proxy it lost its limit
altogether. A trace of `match` on a shared host showed why a fixed share cannot work: within 20 s the same thread could sustain 3,000 and then 4,200 viewers.
The limit was 93% of the *higher* of two windows, and refused viewers retry, so the audience rose to every peak.

## The simulation

`experiments/edge-variants/admission-sweep.rs` ran 18 seeds of each case. The thread holds 1,000 viewers, a tenth of them on slow links, and its speed changes about once a second
by up to the noise. The left columns have the mean of the stalled viewers. The right ones have the seeds with no refusal and under 0.5% of stalls, which is what a capacity needs.

| Limit for new viewers | 1,250 arrive, noise 15% | 1,250, 25% | 1,500, 15% | 870 arrive, 15% | 780, 25% | 910, 3% |
|---|---|---|---|---|---|---|
| 93% of the present speed (a5366546) | 120 | 241 | 148 | 18 | 18 | 18 |
| 86% | 15 | 85 | 16 | 9 | 16 | 1 |
| The lowest limit of 30 s, but at least 90% of the present one | 1 | 77 | 2 | 6 | 15 | 0 |
| The lowest speed, only after the first refusal | 92 | 225 | 106 | 18 | 18 | 18 |
| 95% of the lowest speed, measured by bytes and requests | 0 | 16 | 0 | 2 | 12 | 2 |
| The same, with a cost for each turn | 2 | 49 | 19 | 8 | 12 | 18 |
| **96% of that speed; before a refusal, at least 80% of the present one** | 10 | 19 | 20 | 10 | 12 | 17 |

- **The first filling decides.** Nobody leaves, so a strict limit after the first refusal came too late.
- **A limit's history is biased, and a speed's is not.** During a ramp the newest viewers still catch up, which lowers the limit and says nothing about the processor.
- **A busy thread needs fewer turns for the same work,** so without a cost for each turn every ramp looked like a processor that speeds up.
  The protection keeps the old measure. With the new one, a slowdown to 80% at 86% of the thread stalled 56 viewers instead of 1, because that saving is its reserve.
- **A speed below 60% of the present one is a fault,** and is forgotten when it ends. Otherwise shed viewers waited for 30 s after the processor had returned.

## Real machines refused too early

Without a floor, the simulation's best rule admitted only 62 to 88% of a core's capacity on a 32-vCPU AMD EPYC VM (Zen 3), where single windows are slow without any consequence.
So three floors ran side by side on `match`, for 36 s on two cores each. The loads are shares of the audience whose CPU time at 3,800 viewers would fill the cores.

| Load | No floor | 85% | 93%, which is no margin |
|---|---|---|---|
| 76 to 84%, 6 runs | 4 passed; 2 refused viewers | 6 passed | 6 passed |
| 88 and 92%, 5 runs | 1 passed; stalls of 0, 0, 0.8 and 5.4% in the others | 3 passed; 0.9 and 1.3% | 3 passed; 6.5 and 8.3% |
| 120%, one run with much steal time | 4.8% stalled | 18% | 16% |

The floor is 80%, and ends with the first refusal. **The cost:** on a host whose speed varies, the edge refuses some audiences that it would have carried.

## The margin made an old rule harmful

While anybody was refused, the protection tolerated a backlog of 15 ms instead of 150 to 300, because the newest viewers were then there only by a fast moment's chance. With the margin, refusals begin
while the thread has room, and that rule starved the newest at every small slowdown. The comparison in [Performance](../docs/performance.md#results) still had it: beyond its capacity, 0.2.0 stalled fewer viewers. These are the means of 24 seeds.

| Stalled viewers | 1,250 arrive, noise 15% | 1,250, 25% | Three slowdowns of a full edge | The oldest 400 at half of the CPU, 20% |
|---|---|---|---|---|
| With the rule | 13 | 21 | 135 | 36 |
| Without its backlog | 1.5 | 1.4 | 54 | 26 |
| Nor its stricter correction | 0 | 0 | 60 | 22 |

Deleting it exposed two faults at the end of an overload. Readmitted viewers still counted as waiting until the next sample. And whole-segment players that had waited load their segments
in the same 2 s, which lowered the limit. It now also has a window of 4 s.

Without the rule, the case SU2 then failed three times, with 59 to 92%. So the rule is back for the 3 s after a shedding or the refusal of a viewer that resumes. That variant did not run in the sweep.

## Proxies

A connection now counts for a quarter of its open requests, if it has over 16. These were the further steps, in single runs of `proxy-failover-under-quota` on a busy host.
The host's speed differed between the runs, so the rows are not an exact comparison.

| Step | Own viewers without a stall, older and newer half, % | Violations of P3a and P3b |
|---|---|---|
| a5366546 | 1, 30 | 16 |
| Weights, no deferral, and up to four reads in a turn | 81, 88 | 7 |
| Shed connections are refused, and are shed at their first late turn | 87, 80; 75, 92 | 0 |
| A stop of the thread counts for all turns; a returning connection counts for the mean | 95, 100; 100, 100 | 0 |

A quota stops the thread in whichever turn exhausts it. That was mostly a starting viewer's, so the established viewers measured a full-speed processor for a whole second.

**A crowd that does not fit.** The established viewers stalled at the first key frame after a failover. For 4 s the crowd is now unprotected if anybody is refused or short.
In 54 simulated failovers with half of the CPU, 22 of 410 own viewers stalled, against 63 without the rule and 94 at a5366546. When the crowd just fits, at 85%, 37 seeds passed instead of 46,
with 4.8 instead of 7.7 stalled viewers. Its startups now follow an even pace, because the earlier pace trusted an estimate from before the failure.

## What failed

| Idea | Result |
|---|---|
| Serve work by seniority once it trails its key by 1.4 intervals (`overdue-by-seniority.patch`) | In a failover to 160%, 2 of the older own viewers stalled instead of 4, but 41 of the newer instead of 6. Deadlines would have saved them. At 1.75 intervals it changed nothing. |
| Keep a starting crowd out of the rounds | More own viewers stalled when the crowd fitted, and no fewer when it did not. |
| Less time for refusals and handshakes while a round is late | No difference |
| A correction in proportion to the measured delay | After a pause in a surge, 68 to 80 viewers stalled instead of 39. |
| The ordinary limit whenever all who wait would fit | It ends every margin: 130 stalled instead of 14. |

Half of the CPU at 80% hardly improved: with 20% of noise, 22 of the oldest 400 stall, against 27 at a5366546.

## What stands in the way of the targets

| Target against c4b66b60 | Result | What stands in the way |
|---|---|---|
| `internet`: twice the viewers | Met, at over 3.6 times, and 1.8 times from the roofline | |
| Bursts: no more stalls, and retransmissions within 1 point | Met | |
| `match`: 20% less CPU time, and no more than e4783e0 | Missed. The profiles show about 4%, and e4783e0 takes about 10% less. | The kernel and the cipher take [71 of 100 µs](request-path.md). The totals of one build vary by 20% on these hosts. |
| `match`: 1.3 times the capacity | Missed. The first series gave 1.08, but it ran three at a time on a noisy host. Alone on a quiet one, both builds passed two of three runs at 2,100 viewers, so no gain is shown. | It needs 2,380 viewers at 120 µs, which is 86% of a core on a host whose speed varies by more than the other 14%. The roofline of `steady` alone takes 103 µs. |
| Lag and join at p99 | Met | |
| Half of the acknowledgement's time | Missed, at 17 to 40% less | [Three round trips and three fsyncs](acknowledgement-latency.md) take half of the old time. |

## The scheduler's own CPU time

The B-trees take 0.8% of the samples of `match` on a Zen 5, and the whole scheduler about 3%, mostly as the first access to a connection's state. So they stay.
[Prefetching](request-path.md) saved 1 µs. The length of a socket's queue is now read only for the link's probes, which was not measured by itself.
