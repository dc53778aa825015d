# Measurements before the order by reserves

These tables were in the documentation until commit 22bfd896. [The capacity on `match`](match-capacity.md) continues from them.

The peers are nginx 1.31 and Traffic Server 9.2, both tuned and with OpenSSL 3.6. The baseline is commit
77e32fb, whose edge used hyper and tokio-rustls. The roofline is a loop that only reads, copies, encrypts with
aws-lc-rs and writes, scaled to 100% CPU.

| Machine | Hardware |
|---|---|
| A | 32 vCPU AMD EPYC VM with AVX-512, at 2.6 GHz. Other work ran on its other cores. |
| B | 32 vCPU AMD EPYC VM without AVX-512, at 2.4 GHz. Three benchmarks ran at a time, on separate cores. |

The vCPUs are probably hyperthreads. Runs vary by 10% or more, so compare only within a row.

## Capacity

Figures are viewers per core on B unless stated, and list every run. **Gates held for 8 s unless the row says
60 s**, and a short run can overstate a capacity. Except in the first row, peers had to meet only the gate for
parts on time, or for stalls and bitrate where no part is due. livetier and the baseline always had to meet all.

| Measure | Target | livetier | nginx | Traffic Server | Baseline | Roofline | Result |
|---|---|---|---|---|---|---|---|
| `steady` on A, all gates, 60 s† | 4 times; 80% of the roofline | 3,200 in 3 of 3 | 450 in 3 of 3; failed at 600 | | 1,050 | 3,744, 3,933, 4,054 | **Met:** over 5.3 times. 85, 81, **79**% |
| The same, peers by parts on time† | 4 times | The same | 800 | 550 for 8 s on B | | | **Not shown:** 4.0 times, but neither was run higher |
| The same, µs† | | 86, 82, 84 | 320, 322, 306 | 512 on B | 278 | 89, 85, 82 | 3.7, 3.9, 3.6 times |
| `steady` on B, all gates, 60 s | 4 times; 80% | 2,900, 2,358, 2,290 | 440, 414, 314 | | 950, 836, 853 | 2,670, 3,061, 2,788 | 6.6, 5.7, 7.3 times. 109, **77**, 82% |
| `match` on A, 60 s† | 75% of `steady` | 2,450 in 3 of 3; failed at 2,571 and 2,700 | | | | | **Met:** 77% |
| `thin`, 1 core, 60 s | 5 times | 12,500, 10,166, 7,736 | 1,503, 1,533, 1,590 | 1,319 for 8 s | 3,081 for 8 s | 14,586 | **Met** in 2 of 3: 8.3, 6.6, 4.9 times |
| The same, µs | | 19, 23, 26 | 132, 132, 143 | 249 | 101 | 23 | 5.5 times or more |
| `multiplexed` on A, requests/s per core | 300,000 | 334,000, 336,000, 336,000 | | | | | **Met**, at 55 to 67% CPU |
| `http1`, 60 s | 1.5 times | 1,500, 1,412, 1,243 | 600, 622, 472 | 575 for 8 s | 1,036 for 8 s | | **Met:** 2.3 times or more |
| `cleartext`, 1 core | 1.5 times | 2,800; for 60 s, 2,442 in 1 of 2. On A, failed at 2,500†. | 1,736 | 1,319 | 1,852 or more | | **Not shown** for 60 s; 1.6 times for 8 s, from separate runs |
| `segments`, 60 s | 1.5 times | 2,375, 2,588, 2,821 or more | 1,340 for 8 s | 1,209, 1,174, 1,140 | 2,017 for 8 s | | **Met:** 2.0 times or more |
| `rewind` on A, 60 s | 1.5 times | 1,814 at 4ad0fc0; missed the join gate at 1,850† | Failed at 550 and 600 | 374, 374 for 8 s on B | 565, 565 for 8 s on B | | **Met** in one run: over 3 times |
| Lag p99 on A at 600 per core, where nginx begins to stall, ms† | A quarter of nginx's | 117 | 631 | | | | **Met** in one run: 19%. On B at 700 per core, three runs had **27%**. |
| 8 cores, 2 players per connection | 85% of linear | 3,000 in 2 of 3, at 91 Gbit/s and 94 to 97 µs | | | | | No loss against 2 cores of `steady`; 1 core was not run |
| KiB per viewer, thin, at 18,000 connections; peers at their capacity | 16 | 5.0, 4.9, 4.8 | 111 | 459 | 64 | | **Met** |
| `joins` on A at half load, per second and core | 1,000 | 432, 306, 476 | 200 or more in 3 of 3 | | | | **Missed** |
| 2-hour window against 1 minute, µs | Within 5% | 101, 87, 92 against 96, 88, 94 | | | | | **Met** |
| 50 thin streams against one, at 9,000 per core, µs | Within 20% | 25.3, 26.5, 26.5 against 22.3, 21.7, 20.5 | | | | | **Missed:** 22% more; 80% more at 3,000 per core on A |
| `steady` over veth at MTU 1500, offloads on | | 2,370, 2,257, 2,047 | 937 in 3 of 3 | | 1,000, 1,000, 952 | | 2.4 times |
| `small-window`, 64 KiB, at 300 per core, µs | | 172, 178, 178 | 515, 564, 501 | 648, 612, 640 | 352, 345 | | 2.9 times |
| `slow` on A, join p50, ms | 500 | 688, 696, 696, 696 | 721, 664, 713, 680 | | | | **Missed:** the link alone needs over 500 |

An empty cell was not measured. † marks commit f774c86, with three benchmarks at a time and at most 2% steal time. Those runs began at
chosen loads, so a figure with no failure above it is a lower bound. B's figures for 60 s are from c2af1cf, whose loads fell in steps of 5 to 18% until
they held. The row for 8 cores is from 81a66d2, and the other figures on B are from f55cd60 or earlier.

- nginx polls its cache lock every 500 ms, so its viewers stall long before its cores are full.
- Above its figures, livetier refused or delayed new viewers, and in some trials admitted viewers stalled. With `cleartext`
  nearly all did, and some waited so long that they fell out of the 30 s playlist, which is a gap (P2a).
- `match` has a constant ramp of 12 s, which is harder than that of `steady`.

## Where the time goes

Per viewer and part interval of `steady`, on A:

| Item | µs |
|---|---|
| TCP, including the client's receive path | 22 |
| Allocating, zeroing and filling socket buffers | 14 |
| AES-GCM | 12 |
| HTTP and HLS | 10 |
| Waking the client | 9 |

On B, AES-GCM takes 28 µs in livetier and 40 µs in the roofline loop. A join costs 1.1 ms on A, of which the
handshake's cryptography is 0.15 ms. Most of the rest is the 0.9 MB with which a player starts.

## Overload results

`bench/overload PROGRAM SEED` runs these. It measures the cost of a viewer of `match`, and sizes each scenario for 80% of one thread or of
the link. The figures are from commit 5b0438e9, with seeds 1, 2 and 3, on a 32-vCPU AMD EPYC VM whose hypervisor withheld at most 1% of a second.
Four scenarios ran at a time, and 80% was 2,218 viewers. That machine's speed varies by about 20% within seconds, so the table also gives each run's
measured CPU time around the start of its fault. Bold figures miss their target.

| Scenario | CPU at the start, % | Viewers who never stall, % | Target | Measured | Violations of P3a and P3b |
|---|---|---|---|---|---|
| `edge-half-cpu` | 79, 84, 73 | The oldest half | 97 | **75.8, 68.8, 83.4** | 0 |
| `edge-half-cpu-spare` | 85, 82, 79 | The oldest half; all | 99; 90 | 100, 99.5, 100; **78.7, 82.8**, 91.5 | 0 |
| `edge-failover` | 55, 51, 52 | All, of whom half move | 99.5 | 100, **94.0**, 100. They resume in 614, 999 and 549 ms at p99. | 0 |
| `edge-failover-cold` | 50, 45, 46 | Those that move | 99 | **86.8, 95.3, 98.4**. They resume in **1,573, 1,245** and 934 ms. | 0 |
| `edge-surge-2s` | 78, 69, 77 | Established | 99.5 | 99.95, **93.1**, 100 | 0 |
| `edge-surge-25s` | 77, 85, 84 | Established | 99.5 | **97.9**, 99.7, 99.8 | 0 |
| `edge-surge-120s` | 88, 82, 91 | Established | 99.5 | **92.2, 93.6, 87.4** | 0 |
| `edge-surge-cleartext` | 99, 97, 99 | Established | 99.5 | **77.7, 77.0, 68.8** | **2, 1, 35** |
| `edge-surge-whole-segments` | 99, 93, 99 | Established | 99.5 | **95.9, 98.1, 92.8** | 0, 0, **1** |
| `edge-join-burst` | 86, 84, 80, with its joins | Every gate holds, and nobody is refused | | Passed twice, and **refused** once | 0, 0, **1** |
| `edge-slow-links` | 80, 81, 80 | The others; nobody is refused | 99.5 | 100, 100, 100 | 0 |
| `edge-link-configured`, seed 1 | | Established | 99 | 100 | 0 |
| `edge-link-unknown`, 100 ms queue, seed 1 | | Established | 99 | 99.8 | 0 |
| `edge-link-unknown`, 12 ms queue, seed 1 | | Established | 90 | 100 | 0 |
| `edge-link-overload`, behind a proxy, seed 1 | | Every gate holds for the established | | Passed | 0 |
| `match:80` | 89, 81, 78 | Every gate holds | | Passed once. One run kept **97.9**, and one **refused** joins. | 0, 0, **1** |

The cleartext and whole-segment audiences had filled the thread before their surges, and their first violations precede the surges. In `edge-surge-25s` the
edge sent 9.2 to 10.4 Gbit/s, against 8.3 to 8.4 for `match:80`. `edge-overload` was last measured at commit 8f806c4d, and passed with one seed of three.
With the others its 503s took up to 1,344 ms at p99, against a limit of 1,000, and in one of them 1.8% of the judged viewers stalled.

At 80% the margin is small. The oldest half alone needs 80% of half a core. Answering the shed viewers takes 13 to 15% more, and 21 to 30% in the first
4 s. [The journal](protection.md) has further series, in one of which both failovers passed with all seeds.

At commit 8f806c4d, one thread on such a machine held these audiences of `match`. Both versions ran at the same time, each with its own checker.

| Viewers | Seeds that pass, of 3 | The same at version 0.2.0 | CPU time per viewer, µs/s | At version 0.2.0 |
|---|---|---|---|---|
| 1,890 | 3 | 3 | 362 to 388 | 350 to 374 |
| 2,075 | 3 | 3 | 369 to 386 | 342 to 364 |
| 2,260 | 3 | 2 | 364 to 373 | 343 to 366 |

## Other edge scenarios

```sh
bench/scenarios target/release/livetier SEED    # every scenario except the soak, on 32 CPUs
```

The command first measures the steady viewers whose CPU time fills one edge thread, of which an edge admits 90%.
It scales the audiences and their arrival rates so that the busiest edge has 70% of a thread. Joins bring its CPU time above
that. `edge-overload` offers three times the whole thread. Each edge has one worker thread, and the regions are 4, 80 and
160 ms from the origins where a scenario has several.

The figures precede the order by seniority. They are from one run of each seed at commit f774c86, on a 32-vCPU AMD EPYC VM whose hypervisor withheld at most 11% of any
second. Of the 90 runs, 89 passed, and none broke a promise. The bold figure misses its limit. Except in `edge-overload`, the scaled
audiences were 10% smaller than the command makes them. The checker of that commit accepted any 503 in an overload and for 2 s after it, and left the
viewers of a failed edge out of D3 and D4, so fewer runs would pass with the present one.

| Scenario | Measure | Target | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|---|---|
| `cold-edge` | Slowest edge ready, ms; nobody stalled | 980 | 278 | 210 | 201 |
| `miss-storm` | Rise of lag p99, ms | 50 | 0 | -8 | 25 |
| `cold-start-storm` | The same | 50 | 8 | -8 | 0 |
| `steer-and-drain` | Viewers who stalled, % | 0 | 0 | 0 | 0 |
| `provider-failover` | Resume after a crash and after silence, p99, ms | 1,000; 2,000 | 565; 1,049 | 369; 1,901 | 565; 1,491 |
| `stale-edge` | Most parts by which a playlist trailed | 3 | 2 | 2 | 2 |
| `edge-overload` | Arrival to the first 503, p99, ms | 1,500 | 381 | 455 | 623 |
| | Admitted viewers who stalled, % | 0.5 | 0 | 0 | 0 |
| `edge-link-overload` | Request to 503, p99, ms | | 18 | 34 | 26 |
| `misbehaving-viewers` | Edge memory, MiB | 384 | 151 | 145 | 148 |
| | Other viewers who stalled, % | 0.5 | 0 | 0 | 0.2 |
| | Join p50, ms | 500 | 225 | **573** | 311 |
| `unreachable-edge` | Join p99, ms | | 68 | 77 | 73 |

That join time is from the opening ramp: about 550 joins a second saturate a thread before it has 70% of its viewers. `slow-audience` refused
nobody. In the two storms, the gate on the rise of lag leaves out the edge at 70%, whose lag varies by more than 50 ms without any fault.

These results need the CPU time that the calibration measured. While the hypervisor withheld 30 to 70% of it, 8 and 18 of the 30 scenarios passed, and
several broke P3a or P3b. [The journal](final-scenario-runs.md) has every run.

## Cost of playback tokens

`experiments/edge-variants/token-cost PROGRAM SIZE_SCALE VIEWERS` on the same VMs, in alternating runs.

| Audience | Pairs of runs | Extra edge CPU with tokens |
|---|---|---|
| 1,500 viewers at full bitrate | 4 | 0%, with 5% of noise |
| 4,000 viewers, media at 2% | 3 | 8.6%†, -1.9%†, 7.7% |
