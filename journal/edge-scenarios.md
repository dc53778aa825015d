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
