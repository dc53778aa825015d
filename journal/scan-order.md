# The order of the fan-out scan

Machines A and B are those of [docs/performance.md](../docs/performance.md).

## Problem

`steady` failed with the cores 77% busy. A key-frame part costs 1.7 times the mean, so its scan took
450 ms at 3,540 viewers per core, and any slow moment of the machine made the last viewers stall.

A player starts one hold-back (1,002 ms) before the end of its first playlist. If that playlist was `t` ms
old, each later part may be 669 + `t` ms late, with `t` between 0 and 333. The scan ran in slot order, so
some viewers with the smallest margin were always at its end. With uniform `t`, 0.5% of viewers stall once
a scan takes 718 ms.

## Options

| Order | Longest scan | Outcome |
|---|---|---|
| Slot index | 718 ms | Replaced |
| Order of release | The same, and a viewer's delay varies | No gain: see [fan-out-tuning.md](fan-out-tuning.md) |
| Smallest response first | The same: it lowers the mean lag, not the last viewer's | Not built |
| The buffer length of CMCD | Exact | Not built: most players send none, and a client could claim the front |
| `t`, in 16 ranks | About 980 ms, where the on-time gate also ends | Chosen (d83e38a) |

The edge sets the rank whenever it answers a playlist request without a directive. Other connections, such
as the media connections of an HTTP/1.1 player, go first.

On A, beside builds, at 4,000 viewers per core, which was more than it could hold. Runs alternate:

| Order | Viewers without a stall, % | Lag p99, ms | CPU µs |
|---|---|---|---|
| Slot index | 88.4, 96.7 | 680, 795 | 77, 80 |
| By `t` | At least 99.5 in both | 705, 582 | 78, 80 |

## What then limited the capacity

**Admission.** Those runs still failed, on join time: admission refused at a delay of 1.6 part intervals. That
budget keeps a surge from overshooting, so it stays. An audience that grows by at most 2% of its mean over
the last second cannot overshoot, and may now use 2.4 intervals and 98% of the thread (9de6e19).

**The benchmark's ramp.** A join costs as much as 15 part intervals. With 85% of the audience present, the
ramp still brought 150 viewers per second and core, which took a quarter of the CPU on B, so the search
measured the ramp. The arrival rate now falls geometrically, for every server. This is a change of method,
and no gain of the server.

**The machine.** The same binary took 63 µs per viewer and interval in one run on A, and 84 µs in another,
depending on the load of other vCPUs. A load is held only if the slowest few seconds fit.

## Result

On A, with the new ramp and gates holding for 8 s, alternating runs gave 3,810, 4,000 and 2,984 viewers per core at
9e4a715, and 2,984, 3,810 and 3,455 at 827a1f8. The medians differ by 10%, which is within the noise.

On B, 81a66d2 held 2,499, 2,893 and 2,499 for 60 s. Six of its eight failures were only refused or delayed joins,
with the cores 81 to 90% busy. Once a thread has refused for a second, the lower budget of a sustained overload
applies, and the refused viewers' retries keep it there. Which rule refused first, that of the CPU or that of the
link, was not recorded. So admission still limits the capacity.

The order has a cost. Every viewer is near its limit at the same backlog, so beyond it most stall together: 40 to
47% did in several overloaded runs, where the slot order had at most 12% at similar loads.
