# The capacity on `match`

Times are CPU µs for each viewer and part interval, kernel included. A mean viewer takes 160 kB and 3.7 requests in that interval.

## Where the time went

This is commit c4b66b60 on one core of a shared 2.1 GHz Xeon VM, whose other cores were compiling. 2,728 viewers filled 97% of the core.
`perf record -g -F 4000` sampled that core for 8 s after the ramp, and each sample was attributed by its stack. The build also logged every turn of the scheduler.

| Item | µs | A loop that only reads, encrypts and writes needs it |
|---|---|---|
| Allocating, zeroing and filling the socket's pages | 25.6 | Yes, unless the kernel takes the pages by reference |
| AES-GCM of the bodies | 23.8 | Yes |
| TCP transmit | 11.6 | Yes |
| The loopback client's receive path, and waking it | 10.8 | On loopback only |
| Reading and polling | 2.8 | Yes |
| Other threads: the relay, the lister and the acceptor | 7.6 | No. It is 6% of one core for any number of viewers. |
| HTTP/2, HPACK and batches | 7.3 | No |
| The set-up of TLS records, decryption and handshakes | 5.6 | In part |
| The scheduler, with the log of turns | 5.6 | No |
| Routing, tokens, CMCD and holding requests | 4.4 | No |
| Huffman decoding of paths | 3.7 | No |
| Rendering and compressing playlists | 0.9 | No |
| `memcpy`, `malloc`, interrupts, page faults and link probes | 8.3 | In part |
| **Total** | **118** | **75**, the first five rows |

So the edge was within 1.6 times the limit of this kernel's sockets, and within 5 times that of the cipher alone. No thread waited for a disk or for another thread.

| Request | Typical | Slowest 1% | Why those were last |
|---|---|---|---|
| A part, from its scheduled send to its last byte | 283 ms | 639 ms | They are key frames for the newest viewers. A key frame's round takes 1.7 intervals on a full thread. |
| The wait of such a part for its turn | 60 ms | 429 ms | The same |
| A turn that sends a part | 92 µs for 164 kB | | |
| A turn that sends only playlists | 19 µs | | |
| A join | 147 ms | 1,720 ms | Players whose link carries twice their bitrate need up to 1,360 ms on an idle edge. The rest is the wait for a handshake at the end of the ramp. |

**The ramp set the capacity, not the steady cost.** The audience arrives within 12 s, and its joins took 40% of the core: 1.7 ms each, against 0.35 ms for a second of playback.
The run above served its audience after the ramp with 99.8% of the viewers free of stalls, but had refused 1,250 joins during it.

## Joins and requests

| Change | Evidence | Gain by itself |
|---|---|---|
| A 64 KiB hash table for Brotli | With a window of 16 bits the library selects a hasher that it lacks, and falls back to one with 32 MiB. Each call mapped that anew. | Page faults and `munmap` had taken 7.4% of the core during the ramp. The 2-hour playlist has 5.3 kB. |
| A Huffman decoder that refills its bits outside the chain of lookups | The chain was bound by latency, not by cache misses. | From 0.155 to 0.14 of the time of AES-GCM, or 0.4 µs. The estimate had been 1 µs. |
| `memchr` for the token and the query | `core`'s search took 0.45% of the core. | About 0.3 µs |
| Joins wait for the periodic probe on a thread that is over 85% busy | The other threads took 8.8% of the core in the ramp, and 6.3% after it. | It was not measured by itself. |
| Equal multivariant playlists share their compression | That was the dearest document, and DEFLATE was over half of it. | From 30 to 12 µs. A steered one differs by viewer, and took 43 and then 53 µs, in one run each. |

A handshake takes 290 to 390 µs between two large writes, and 150 µs in a batch, because its tables and code are then in the cache. A saturated thread forms such batches by
itself, and only its speed limits the capacity, so nothing was done about it.

## Admission

The rule for surges added the arrivals of the next 3 s whenever 256 connections waited. At the end of the ramp that is a quarter of the audience, so loads that fitted
were refused. The extrapolation now needs a rate at which the crowd could not start in any case.

| Further rule | Why |
|---|---|
| A viewer that replaces another is admitted up to 100% | The machine's speed varies by 15% and more, and one refusal fails a run. |
| Waiting arrivals count against the limit | A queue filled every peak of the noisy limit, which left no room for the viewers of a failed edge. |
| The limit is 93% instead of 95% | A saturated thread reads and writes in one turn, which measures 5% cheaper than an unsaturated one. |

The first version of the first rule kept the highest limit of the last 20 s. The early estimates of a ramp are too high, so it filled the thread completely.

## The order by reserves

With those changes the edge admitted more viewers than e4783e0, and served them worse. These runs were side by side on an otherwise idle 32-vCPU AMD EPYC VM, with two edge cores.

| Build | Viewers per core | µs | Result |
|---|---|---|---|
| e4783e0 | 2,076; 2,087 | 118; 116 | Passed |
| e4783e0 | 2,209; 2,221; 2,350; 2,500 | 127; 123; 117; 124 | Refused viewers, but at most 0.5% of the others stalled |
| 558ec9e2, by seniority | 2,273; 2,419; 2,574 | 122; 128; 124 | 5.7, 18 and 21% of the viewers stalled |

So the order by seniority was the regression. It gave every viewer the least reserve of any, 667 ms, and a thread that was 6% short for 2 s starved its newest 10%. e4783e0 had
[served by the age of the first playlist](scan-order.md), but could not protect anyone in an overload. The new order has both:

- **Protected connections are served by deadline.** The key is the publication of the part that the viewer needs, plus 0.7 times the age of its first playlist, less the time that a key frame takes on its own link.
  The kernel's `tcpi_busy_time` gives that time. The delays before a round preempts another, and two classes of the run queue, are deleted.
- **All are protected until a backlog grows.** The limit is 150 ms for a sudden shortage and 300 ms for a slow one. It is 15 ms while viewers are being refused.
- **The measured delay corrects the estimate,** by 2% of the connections for each sample in which the queue trails its keys.

The simulation ran 10 to 12 seeds of each case, with a tenth of the viewers on slow links (`experiments/edge-variants/scheduler-sweep.rs`). The thread holds 1,000 viewers, and the figures are means.

| Case | By seniority: stalled; late parts | By reserves |
|---|---|---|
| A ramp to 82%, with 15% of noise in the speed | 0; 197 | 0; 0 |
| A ramp to 91%, with 8% of noise | 1; 729 | 0; 0 |
| 86%, with 2 s at 0.8 of the speed and 0.3 s at 0.3 | 21; 660 | 0; 0 |
| A failover to 85% | 19; 2 | 4; 0 |
| Half of the CPU at 80%, the oldest half | 7; 379 | 0; 7 |
| The same with 20% of noise | 34; 477 | 38; 499 |
| A slow surge with 25% of noise, the established viewers | 30; 993 | 32; 155 |

The first four rows on the right precede the last corrections for overload. These intermediate designs lost:

| Design | Result |
|---|---|
| The same limits of the backlog while viewers are being refused | 191 established viewers stalled in the slow surge, of whom 86 were in the oldest half. |
| A shortage that lasts while the slowest window of 2 s shows it | 48 viewers stalled after 3 s at 0.8 of the speed, and none once it ended with the slowdown. |
| Any late turn starts a shortage | 103 stalled after two slowdowns of 0.4 s, instead of 0 to 13. |
| A fast backlog of 250 or 350 ms | 11 and 31 of the oldest half stalled at half CPU, instead of 4. |
| The key of the latest round for a viewer that is one part behind | That hid the backlog from its measurement. At 100% load 51 viewers stalled instead of 4. |
| No correction by the measured delay | 38% of the oldest half stalled on a full link. |

On the EPYC VM the overload scenarios ran side by side at 80% of a thread, before and after this change. The table has the protected viewers who never stalled, in %, and the violations of P3b.

| Scenario | By seniority | By reserves |
|---|---|---|
| Half of the CPU, three runs | 70, 76, 78; 0, 3, 1 | 90, 64, 76; 1, 3, 0 |
| A cleartext surge, at 85% of its usual size | 93.4; 12 | 95.5; 0 |
| A surge in 25 s | 89.0; 0 | 88.3; 0 |
| A surge of whole-segment players, at 92% of its usual size | 99.7; 0 | 99.9; 0 |

In the same runs `match` passed at 2,087, 2,233 and 2,350 viewers per core, with the cores 81, 87 and 86% busy. It failed at 2,221, by one stall of 293 viewers, and at 2,363 and 2,514, which filled the cores.
Some of the oldest viewers stalled after the CPU had returned, while the others caught up. Those that catch up after an overload are now unprotected. That change has no comparison by itself.

## The link

**A full link admitted too many.** Its queue hides the rate, so the limit fell from 780 to 160 connections over 12 s, and 160 were admitted where about 145 fit. While the thread waits for the link, the
limit now follows the lowest recent speed, and 152 were admitted. The case E3 still fails in some runs. Its 33 to 39 protected viewers allow no stall, and the remaining ones come at key frames before the link is full,
when no viewer waits 300 ms for the thread. The first writes of a round outrun the probes by about 200 ms of the link's time. A rate measured from acknowledgements could prevent that, and was not tried.

**The viewers' own short queues looked like a shared one.** Losses came at each key frame, too far apart to count as futile, and the pace sank to 0.7 times the mean rate. Such losses now leave it at 1.2 times. In one
run each of `tiny-queue-25`, 85% of the viewers never stalled, instead of 25%.

## Result, and what stands in the way

[The last comparison](../docs/performance.md) gave the same capacity on `match` as e4783e0, and 1.3 times on `failover`. Both targets were 1.4.

**Some runs stall a large part of the audience at once, and the cause is not known.** All four 60 s runs of `steady` did, even at 1,961 viewers per core and 61% of the CPU, while e4783e0 held 2,898.
So did `match` at 2,285 and 84%, although 2,284 passed. The lag at p99 stayed under 650 ms in those runs, which suggests one event of about half a second. It is also not known which change introduced it, since
`steady` had not been run since the first scheduler by seniority. With 200 and 400 viewers on the Xeon VM it did not appear, so the origins' own timers are unlikely. The simulation does not show it either.

The first suspect is a false finding of the link's probes when the fleet falls behind. A refuted finding of closed windows pauses and paces the writes once, and is then ignored for a minute, which would fit one event in each run.
A run with `edge.link_mbit_per_s` far above the load turns all probes off, and would decide that. The second suspect is the order by reserves, in which a backlog stalls many viewers together.

**The CPU time forbids 1.4 times on this machine.** e4783e0 holds 2,205 viewers at 116 µs, which is 77% of a core. The target of 3,090 allows 108 µs on a full core, or 97 with room for the ramp. The edge takes 124, and the
roofline loop 96 to 106 for the simpler `steady`. The edge still takes about 6% more than e4783e0, and its profile is flat: no function outside the cipher and Huffman decoding has 1%. [Zero-copy sends](socket-pages.md) gained nothing.

**A failover is bound by its handshakes.** The 1,000 viewers that move to each core resumed in 0.9 to 1.0 s at p99, against a limit of 1 s.

LTO was not measured again. Our own code is a fifth of the profile, and [the earlier trial](fan-out-tuning.md) showed no gain.
