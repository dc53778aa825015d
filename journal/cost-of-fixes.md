# What the fixes cost on `match`

`TMPDIR=/dev/shm bench/run --workloads match --servers livetier --repeats 1 --viewers 4000`, alternately, on an otherwise
idle 32 vCPU AMD EPYC VM. That is 2,000 viewers per core for 60 s. All six runs held every gate. The capacity was not searched.

| Commit | µs per viewer and part | Lag p99, ms | Join, ms |
|---|---|---|---|
| a62ee36 | 114.6, 110.3, 118.4 | 446, 434, 557 | 62.5, 56.3, 68.6 |
| 00b9b0b | 110.1, 117.5, 117.2 | 446, 451, 459 | 63.5, 71.7, 72.7 |

The CPU time is within the earlier range. The median join is 9 ms slower; a join now waits for the read barrier (C4).

A later comparison by the same method found no difference beyond the spread of the runs:

| Commit | µs per viewer and part | Join, ms |
|---|---|---|
| a62ee36 | 129.7, 126.7, 113.8 | 85.0, 102, 67.6 |
| ee12fb8 | 123.0, 124.7, 129.4 | 88.1, 74.8, 85.0 |

The same again, after the fixes of G32, O19, E6 and C3's race. Memory per viewer rose by 2 KiB.

| Commit | µs per viewer and part | Join, ms |
|---|---|---|
| a62ee36 | 113.2, 115.0, 120.8 | 63.5, 65.5, 82.9 |
| 317e374 | 116.3, 128.4, 115.9 | 66.6, 85.0, 72.7 |

The final code takes 9% more CPU time at the median, which is beyond the spread of the runs. The cause was not profiled. It held every
gate, and one run of a62ee36 refused one viewer.

| Commit | µs per viewer and part | Lag p99, ms | Join, ms | KiB per viewer |
|---|---|---|---|---|
| a62ee36 | 113.2, 115.7, 115.0 | 446, 467, 516 | 65.0, 76.8, 69.6 | 59.4, 59.8, 59.4 |
| 3695c13 | 125.3, 129.2, 122.5 | 500, 508, 487 | 68.6, 100, 63.5 | 61.3, 61.6, 61.6 |

0.4.0 against 0.3.0, by the same method and with 0.4.0's fleet for both. Each passed one of three runs. The failures of 0.3.0 stalled viewers, and those of 0.4.0 refused some,
so its lower CPU time per viewer was measured at a load up to 13% lower, except in the last pair. The fixes cost no CPU time that this shows, and 1 to 2 KiB per viewer.

| Commit | µs per viewer and part | Lag p99, ms | Join, ms | KiB per viewer |
|---|---|---|---|---|
| c4b66b60 | 157.4, 136.8, 129.5 | 786, 541, 487 | 115, 53.2, 49.7 | 63.4, 63.6, 63.0 |
| ead7aaef | 137.7, 112.0, 119.4 | 479, 385, 397 | 75.8, 57.3, 50.2 | 64.0, 65.1, 64.9 |
