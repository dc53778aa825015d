# Measurements of commit 22bfd896

These precede [the admission's margin](admission-margin.md). [Performance](../docs/performance.md) has the method and the present figures.

## On loopback

These are all runs of commit 22bfd896 and of version 0.2.0 (e4783e0), side by side on a 32-vCPU AMD EPYC VM at 2.4 GHz without AVX-512. The vCPUs are
probably hyperthreads. Loads are viewers per core, and moved by 5% after each run of `match` or `failover`. A star marks a run in which the hypervisor withheld 3 to 6% of a second.

| Workload | Server | Passed | Failed | CPU time per viewer and part, µs | Against the target |
|---|---|---|---|---|---|
| `match` | livetier | 2,176; 2,284 | 2,283\*; 2,285; 2,398; 2,400\* | 123 to 127; 136\*; 141\* | 1.0 times 0.2.0, instead of 1.4 |
| | 0.2.0 | 2,100\*; 2,204; 2,205 | 2,203\*; 2,314; 2,315 | 114 to 120; 126\*; 129\* | |
| `failover` | livetier | 2,000 | 2,000\*; 2,100 | | 1.3 times 0.2.0, instead of 1.4 |
| | 0.2.0 | 1,571 | 1,649; 1,650\* | | |
| `steady` | livetier | 2,629, for 10 s only | 1,961; 2,270; 2,504; 2,629; 2,760 for 10 s | 97 to 104 | No load passed for 60 s. |
| | 0.2.0 | 2,898 in three runs | 3,042 for 10 s | 88 to 101 | |
| | nginx | 680; 788 | 750; 788; 828 for 10 s | 315 to 345 | It takes 3.2 times livetier's CPU time. |
| | Roofline | 3,160; 3,224; 3,468 | | 96 to 106 | |

nginx had to meet only the gate for parts on time. The roofline is a loop that only reads, encrypts and writes, scaled to a full core.

The two versions fail differently. Version 0.2.0 refuses new viewers, while the failed runs of `match` and `steady` stalled 6 to 41% of livetier's viewers.
In its two passing runs of `match`, livetier had a lag of 532 and 549 ms at p99, and joins of 1,360 ms. Version 0.2.0 had 487 to 631 ms, and 1,393 to 1,540 ms.

## Where the time goes

This is the CPU time for each viewer and part of `match`, on one core of a shared 2.1 GHz Xeon VM at 75% load.

| Item | µs |
|---|---|
| Allocating, zeroing and filling the socket's pages | 21 |
| AES-GCM of the bodies | 18 |
| TCP, including the loopback client's receive path and waking it | 19 |
| HTTP/2, HPACK, routing and playlists | 16 |
| The scheduler | 5 |
| The set-up of TLS records, and decryption | 4 |
| Reading, polling, interrupts and probes | 7 |

The relay and the other threads add about 6% of one core. A join costs about 1.3 ms, most of it for the 0.9 MB with which a player starts.
[The journal](match-capacity.md) has the profiles, and the gain of each change.

## On Internet paths

The machine was a shared 32-vCPU Xeon VM at 2.1 GHz with Linux 7.3.

`internet` is `steady` over veth with an MTU of 1500. From outside the server, 30% of the connections are paced at 25 Mbit/s, 40% at 50 and 30% at 200,
in the bursts of a 40 ms round trip. **µs** is the busy time of the server's cores per viewer and part interval, interrupts included.
Servers took turns on 2 cores. Gates held for 60 s unless a cell says otherwise, and nginx had to meet only the gate for parts on time.

| Server | Held | Failed | µs | Lag p99, ms |
|---|---|---|---|---|
| livetier 22bfd896 | **2,116** in 3 of 3, at 16.3 Gbit/s and 49,000 requests/s | 2,333, by stalls and joins; 2,450, by joins alone | 125, 112, 109 | 532, 512, 475 |
| e4783e0 as it ships | 1,000 in 3 of 3; 1,021 for 10 s | 1,072 for 10 s | 289, 275, 285 | 582, 549, 598 |
| nginx with our sysctls | 1,250 and 1,190, at which 1.3 and 4.4% stalled | 1,250 once; 1,332 for 10 s | 233, 253 | 713, 745 |
| e4783e0 with our sysctls, which is unsafe | 2,315 in one run; 2,814 for 10 s | Not run higher | 100 | 438 |
| The roofline loop, on 1 core, scaled to 100% CPU | 4,047, 3,949, 3,834 | | 82, 84, 87 | |

| Target | Result |
|---|---|
| 2.4 times e4783e0 | **Missed:** 2.1 times the viewers, at 2.6 times less CPU time for each |
| 2.5 times nginx | **Missed:** 1.7 times the viewers, at 2.2 times less CPU time for each |

The whole gain comes from the setting. The code makes it safe, and e4783e0 with the setting alone is faster. At 1,200 viewers on one core, it took
115, 109 and 112 µs, and b6b5fa2a took 125, 118 and 124. At its capacity the edge is only 70 to 80% busy, and beyond it joins are the first to be late.

## What large bursts cost

40 viewers play for 60 s. Each is behind its own link with a drop-tail queue, at a real round trip of 40 ms. The first three figures for livetier are
from b6b5fa2a, in turn with e4783e0, and the fourth is from 22bfd896.

| Link and queue | Server | Retransmitted, % | Stall-free, % | Median lag, ms |
|---|---|---|---|---|
| 25 Mbit/s, 20 ms | livetier | 0.48, 0.51, 0.46, 0.45 | 100 in all | 60, 50, 57, 41 |
| | e4783e0 | 0.40, 0.37, 0.38 | 100, 97.5, 100 | 28, 28, 32 |
| 10 Mbit/s, 20 ms | livetier | 0.68, 0.62, 0.63, 0.62 | 100 in all | 86, 78, 83, 96 |
| | e4783e0 | 0.63, 0.65, 0.64 | 100 in all | 60, 61, 61 |
| 25 Mbit/s, 100 ms | livetier, one run | 0.01 | 100 | 39 |
| 25 Mbit/s, 5 ms, 20 viewers for 30 s | livetier 22bfd896 | 2.73, 2.68, 2.65 | **100, 90, 85** | 129, 141, 139 |
| | e4783e0, one run of 40 s | 2.85 | 100 | 35 |

With 20 ms the target is **met** in these runs: no more stalls than e4783e0, and retransmissions within 1 point. On busier machines, earlier commits stalled
up to 8 points more of the viewers than e4783e0 behind 10 Mbit/s, and far more when the host delayed the acknowledgements.
That, the higher lag and the stalls with 5 ms come from [known issue E19](../docs/known-issues.md). With the setting alone, e4783e0 retransmits 10% at 25 Mbit/s and 25% at 10.
