# Making the edge scenarios valid

## Problem

Four edge scenarios missed join gates or were void on 8 vCPUs, and `cold-start-storm` had been cut to 20
edges without a lag gate. Was the product at fault? Figures are single runs on 8 vCPUs of a busy 32-vCPU VM.

## Joins

In the opening ramp of `stale-edge`, the join p50 was 1,131 ms at the two busy edges, and 1,024 ms at edges
that were 20% busy. The sampled queue delay of a busy edge stayed under 80 ms. So the fleet was the limit, not the edge:
a steered join costs it two or three full handshakes. `bench/scenarios` gives it 6 to 8 CPUs of its own there.

## 70% of which capacity

The audiences were written for 2,900 viewers per thread. One machine carried 4,000, so its rows ran at 45% CPU,
and another 2,100, so its rows ran at 100% and failed. The files are now written for 4,000, with the added viewers
arriving at the old rates or in groups of their own. `bench/scenarios` measures the CPU time of 1,000 steady viewers
and scales the audiences, and with them the arrival rates. Peak CPU is above 70%, because it includes the joins.

## Starting 120 edges

| Cause | Cost | Change |
|---|---|---|
| AWS-LC seeds its generator from CPU jitter | 48 ms of CPU per start | It seeds from the operating system. |
| The harness forked for each start, which stalls its proxies | Over 1 s for 60 starts | Processes are forked ahead, and wait on a pipe. 60 then started within 108 ms. |
| Forking ahead at the kill | The proxies stalled for 4 s, and shields fetched parts up to three times. | They are forked before the run. |

With all processes on the same 8 vCPUs, the simultaneous start made the rise of lag worse: 623 ms instead of 377,
both void. The starting edges need CPUs of their own, as they would have on separate machines.

## Two corrections, and their review

Both were made after failed runs, so a model that wrote neither judged them.

**The shield scenarios' crowd.** 2,700 viewers arrived at one thread in 2 s, which is more than it can join. Runs passed
only because 675 to 924 of them got 503 and moved, so the thread was at 51 to 56% CPU during the faults instead of 70%.
They now arrive over 6 s, cannot move, and must meet the join gates by themselves. The faults start 4 s later. The old file
is `experiments/edge-variants/join-burst.toml`.

**70% of which capacity, again.** The calibration gave the audience that fills 100% of a thread, which no edge admits. Rows
then peaked at 69 to 100% CPU. They are now sized by 90% of it. The review accepted that for the rows at 70%, and rejected it for
`edge-overload`, which keeps its load. So a pass of those rows is partly due to 10% less load, and is no evidence for a change
of the product. The comparisons in the other entries are at equal load.

The review also rejected three more CPUs for `encoder-quorum-loss`, whose acknowledgement p99 had been 211 ms in one run, from
the first batch after the outage. That was reverted.

An opening ramp of 580 joins a second still saturates the thread of `misbehaving-viewers` in a slow minute, and its median
join was then 520 ms. Limiting handshakes to 5% of a saturated thread, so that fewer joins share it
(`experiments/http-variants/bounded-join-concurrency.patch`, at c2af1cf), gave 217 to 655 ms against 215 to 279 beside it. Rejected.
