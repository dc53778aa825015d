# The oldest viewers in a deep shortage

**The problem (E1, E14, SU2).** With a fifth of the CPU time that it needed, an edge stalled half of its oldest 100 viewers, although a few hundred would have fitted.
Behind a proxy, a failover under a quota stalled its own viewers in the first two seconds. A trace of all turns, summed every 100 ms, showed five causes.

| Cause | Change |
|---|---|
| Late turns took 60 to 85% of the thread, and the estimate allowed for 30% at most. | It allows for all of them. |
| Starved connections do less work, which lowered the measured demand. The estimate rose from 470 to 2,000 connections while the thread collapsed. | The demand cannot fall while protected connections are delayed. |
| The correction for delays ended at 15%. | It reaches 50% after long delays. |
| The tolerance for one stop of 40 ms was taken from the established viewers' time alone. Beside a crowd, that was most of their time. | All turns share it. |
| A proxy's crowd shows its size only after 2 s, and until then had the same rank as the edge's own viewers. | It yields once it has delayed those by 1.5 intervals. |

| Simulated, mean of 18 to 48 seeds | Before | After |
|---|---|---|
| A fifth of the speed at 80%: stalled of the oldest 40 | 10.8 | 0.2 |
| The same with whole segments | 10.8 | 0 |
| A failover and half of the speed: stalled of the older and the newer 205 | 19; 28 | 0; 3 |
| A failover that fits at 85%: stalled of 425 that move | 4.7 | 7.6 |
| Half of the speed at 80%, noise 20%: seeds in which a playlist trailed by 4 parts | 27 of 48 | 0 of 32 |

The first change alone gave the first two rows. The last row has another cause. A viewer's slow link delayed its reload by 300 ms, which then waited for the full 750 ms.
Such a reload now gets its turn 880 ms after the previous one.

## Real machines gained much less

These ran alternately on a 32-vCPU AMD EPYC VM (Zen 3), as the share of viewers without a stall.

| Case | 1c2ebb0a | a1fc1611 and 8f1d74fb |
|---|---|---|
| SU2, the older half | 100, 53.5, 100, 94.3, 83, 88.6, 100, 100, 89.7, 100 | 88.6, 98.2, 96.5, 100, 89.9, 100, 93.5, 100, 100, 100, 92.1 |
| SU4 | 99.96, 100, 100 | 100, 100, 100 |
| `edge-half-cpu` | 90, 98, 64, 75, 96, 100 | 98, 85, 83, 89, 88, 82 |
| `edge-failover` | 100, 100, 99.9 | 100, 100, 100 |

So SU2 passes about as often, and fails less badly. On a busy host, the case E1 kept 14 and 53% of its oldest viewers before, and 78% in one run of a draft. E14 kept 23% before and 52% after.
Both still fail. There the late turns that P3a demands for shed viewers need about the whole quota.

`edge-half-cpu` looked worse, so four variants ran 12 times each, side by side. Their standard error is 2.6.

| Share of late turns that the estimate allows for | Mean, % |
|---|---|
| All, measured over 0.7 or 2 s, whichever is more (8f1d74fb) | 82.6 |
| 30%, with the old tolerance | 85.0 |
| 30%, and all after a long delay | 86.7 |
| 15%, and all after a long delay | 84.8 |

No difference is shown. The third reacts too late in the simulated deep shortage. The code allows for all, measured over 2 s only, which has run only in the simulation.

## What failed

| Idea | Result |
|---|---|
| An even pace for the crowd, by the round's own size | It saved the own viewers under a quota, but 20 instead of 2 stalled in a failover that fits at 85%. |
| The crowd yields when the processor's speed falls below 70% | No reliable gain, and 5 instead of 0.3 stalled when the crowd fitted the slower processor. |
| The crowd yields at 1.3 intervals | 19 instead of 5 stalled when it fitted at 85%. |
| Predicting late turns at 20% instead of 10% | No difference |
