# Tuning the fan-out path

Machines A and B are those of [docs/performance.md](../docs/performance.md). Times are CPU µs per viewer
and part interval, kernel included.

## The roofline

A `steady` viewer gets 160 kB per interval. That needs one pass of AES-GCM, one copy into the kernel, one
write and one read. The roofline loop does this in 75 to 80 µs on A, which is 200,000 cycles at the
nominal 2.6 GHz, or 1.25 cycles per byte. The VM has no cycle counters.

The first version of the server took 101 µs at 3,000 viewers per core. Its profile, in % of both cores:

| Item | % |
|---|---|
| AES-GCM | 21 |
| `sendto`: waking the loopback client | 12 |
| `sendto`: zeroing and filling pages | 9 |
| `sendto`: the rest, mostly TCP, including the client's receive path | 34 |
| `recvfrom` and `epoll_wait` | 3 |
| Other user code: HTTP/2, record set-up, routing, the relay | 15 |
| Idle | 5 |

After the changes below it takes 71 to 82 µs. With deferred reads it made 1.4 writes, 1.2 reads and 0.05
polls per viewer and interval. What then limits capacity is not the mean cost: a key-frame part is twice
the mean size, and the last viewer of that scan stalls if its lag passes about 650 ms.

## Measuring under noise

Sequential runs of one variant on A ranged from 90 to 108 µs, which hid every effect. Variants that run
at the same time on one core, at different phases of the interval (`experiments/fan-out --phase-ms`),
mostly repeat within 5%. Three benchmarks on separate cores of B slowed each other by 25%, so the
headline figures come from one benchmark at a time.

## Each candidate by itself

The switches are `experiments/http-variants/variants.patch`, which applies to f3c78ed.

The server alone on A, at c29a64b, which wrote at most 256 KiB at once. Rows share their control's runs.

| Variant | µs, three runs | Decision |
|---|---|---|
| Control | 94, 92, 91 | |
| Writes of at most 65 kB | 107, 104, 106 | No |
| Writes of at most 130 kB | 97, 96, 89 | No |
| Writes of at most 1 MB | 86, 90, 83 | Yes, 7%: the limit is 704 KiB, one key-frame part |
| CUBIC instead of BBR | 92, 93, 82 | No: 4% on loopback says nothing about viewers' networks, so the system's choice stands |
| Control | 87, 90, 90 | |
| Copy before encrypting | 93, 94, 90 | No: the copy costs 4% |
| No TCP_NOTSENT_LOWAT | 101, 103, 102 | No. A surprise, and the cause was not found. |
| `thin`: control; CUBIC | 24.8, 25.0, 23.4; 23.9, 24.7, 23.8 | |

The roofline loop on A, at c29a64b (`experiments/io-uring`):

| Variant | `steady` | `thin` |
|---|---|---|
| Copy, encrypt, `read`, `write` | 77, 78, 76 | 25.4, 26.8, 28.2 |
| No copy | 78, 78, 80 | 25.4, 26.6, 25.4 |
| Encrypt for 16 viewers, then 16 writes | 81, 106, 99 | 26.2, 22.8, 25.3 |
| The same in one `io_uring_enter` | 100, 101, 88 | 25.1, 25.5, 25.6 |
| io_uring with zero-copy sends, 2 at a time | 136, 131, 138 | 40.4, 37.3, 42.5 |

io_uring saves the entry into the kernel, which is not where the time goes, and a batch of ciphertext no
longer fits in the cache. So the server uses epoll. Loopback copies a zero-copy send anyway; on a real
NIC that row may differ.

The whole edge on B, at f3c78ed, with 2,256 viewers per core and three benchmarks at once. Admission was
off, except for LTO. The noise hides any effect on CPU time below about 15%.

| Variant | µs | Lag p99, ms | Decision |
|---|---|---|---|
| Control | 138, 134, 113 | 688, 680, 541 | |
| Reads not deferred | 133, 122, 142 | 770, 655, 1,638 | No: 9 to 11% stalled in every run, against at most 2.5% |
| Release order instead of the scan | 136, 113, 141 | 614, 414, 606 | No clear gain, and the scan keeps each viewer's delay constant |
| Wait 5 ms after waking, to batch tracks | 121, 114, 124 | 1,278, 483, 565 | No: a busy thread batches by itself |
| Thin LTO, one codegen unit | 122, 121, 120 | 1,819, 516, 565 | No: slower builds, and our code is a tenth of the profile |
| Control | 139, 134, 111 | 729, 836, 430 | |
| Pinned threads | 132, 117, 140 | 565, 532, 573 | No |
| CUBIC | 132, 112, 138 | 565, 483, 647 | No |
| TCP_NOTSENT_LOWAT of 1 MiB | 131, 116, 110 | 1,589, 467, 414 | No: slow readers would hold 4 times the copies |
| Writes of at most 256 KiB | 129, 109, 119 | 893, 434, 487 | No |

mimalloc ran at 2,740 viewers per core, where it and its control both saturated the cores, so that trial
shows nothing. `malloc` is below 0.5% of the `steady` profile, so the allocator stays.

## Order of service

**Deferred reads.** A viewer that had just received the key-frame part asked for the next one, which was
already published, and got it before the rest of the scan had their key frame. Now its input waits for
its next position in the scan. On A at 3,000 viewers per core, one run each: 94 to 88 µs, and lag p99 from
721 to 631 ms. Players without hints get only playlists in the scan, so their part requests stay immediate.

**Throttled handshakes.** A join costs 1.5 to 1.8 ms, of which about a third is its first 850 kB of media (B).
A ramp of 775 joins per second and core made 23% of viewers stall. Handshakes now wait while a late scan
runs. The gain is not proven: with the switch off, runs on A passed at 3,300 viewers per core (2 of 2,
against 0 of 2 with it on, on a very busy machine), and on B in overload 1 of 3 against 0 of 3. It stays
because [edge-admission.md](edge-admission.md) saw stalls in a surge fall from 15% to 0 with it.

**Admission was the real limit, twice.** It refused viewers at 2,626 per core on B, where nobody stalled
without it, so its budget rose from 1.4 to 1.6 part intervals. Then one slow key frame during the ramp
counted as a sustained overload: A held only 2,936 viewers per core, and failed at 3,238 with no stall and
cores 77% busy. A thread now keeps admitting while its busiest second is below 95%, and A holds 3,540.

[scan-order.md](scan-order.md) continues from there.

## The second profile

At 827a1f8 on A, with 3,000 viewers per core and 68 µs. The server made 1.0 writes, 0.9 reads and 0.04 polls
per viewer and interval, so fewer system calls, the first guess, had nothing left to give.

| Item | µs |
|---|---|
| TCP and the rest of the kernel, including the client's receive path | 22 |
| Allocating, zeroing, filling and freeing the socket's pages | 14 |
| AES-GCM | 12 |
| Other user code | 10 |
| Waking the loopback client, 0.44 times per write | 9 |

A wake-up of an idle vCPU costs about 20 µs. It is 13 to 18% of `steady` and up to 32% of `thin`. It falls as
the fleet gets busier, which is one reason why a light load costs more per viewer. A real network does not have
it, so nothing was done about it.

A's speed varied by 30% between runs, so each change is measured within its run: samples in user code other than
AES-GCM, divided by kernel samples other than wake-ups. Controls repeat within 4% on `thin` and 12% on `steady`.

| Change | Workload | Before | After | Decision |
|---|---|---|---|---|
| Prefetch the slot, streams and HPACK entries (d83e38a) | `thin` | 0.84, 0.84, 0.87 | 0.56 | Yes: 32.4 to 29.8 µs |
| The same | `steady` | 0.30, 0.31 | 0.29, 0.27 | No clear gain |
| Huge pages for the heap (`GLIBC_TUNABLES`) | `thin` | 0.84 | 0.79 | No: 1.5% of the total |
| mimalloc (`LD_PRELOAD`) | `churn` | 0.64 | 0.61 | No: 1.6% of the total |
| Prefetch the next record's body (`prefetch-bodies.patch`, at 4e2d235); AES-GCM included | `rewind`, `steady`, `churn` | 1.04, 0.65, 1.04 | 1.17, 0.70, 1.00 | No: the stall only moves to the prefetch |
| Defer reads after small writes too (`LARGE_WRITE_BYTES` of 512) | `thin`, 13,000 per core | Failed twice | Passed once of twice | No: it would delay players without hints |
| Pending TLS bytes share the next write (d83e38a) | Joins, slow readers | | | Yes. It saves one write, and was not timed by itself. |

## AES-GCM without AVX-512

On B the edge held only 2.7 times nginx's viewers, and the roofline itself was 3.3 times. aws-lc has VAES code for
AVX-512 only, and otherwise uses 128-bit AES-NI. `experiments/aes-gcm` times one write of 164 kB, in µs. ring and
graviola encrypt in place, so their times include a copy.

| Library | B, cached source, three runs | B, source in memory | A, cached source, best run |
|---|---|---|---|
| aws-lc-rs | 40.5, 40.7, 40.3 | 40.3 | 13.0 |
| ring | 27.7, 28.1, 27.9 | 34.6 | 23.2 |
| graviola | 45.6, 45.9, 45.6 | 51.9 | 17.9 |

So the record layer chooses by the processor (4e2d235), which saves 12 µs of 105 on B. The roofline loop keeps
aws-lc-rs, and so is no longer a lower bound there.

## Slow links: the same join time as nginx

One run had shown a median join of 696 ms against nginx's 606 ms. Four alternating runs on A gave 688, 696, 696
and 696 ms against 721, 664, 713 and 680 ms, so there is no gap. A join loads 2 to 7 parts, each count equally
likely, and the median lies on the step between 4 and 5 parts, which is about 100 ms high.

No server can meet the gate of 500 ms there. The link carries three times the bitrate, so those 4 parts with their
key frame take 489 ms, before the round trips of 20 ms for the handshake, the playlists and each part.

## Joins: what stands in the way

A join with the reference stream costs 1.1 ms on A (`churn`, 600 a second per core, at d83e38a). At half load,
1,000 joins a second would need 0.55 ms.

| Item | µs | Avoidable? |
|---|---|---|
| Kernel: accept, close, 11 writes, 11 reads and about 0.9 MB | 400 | No: the player asks for its 5.5 parts one at a time |
| Waking the loopback client | 140 | Absent on a real network |
| AES-GCM of the media | 160 | No |
| X25519, ML-KEM, the P-256 signature, key schedule and tickets | 150 | ML-KEM only, by giving up post-quantum key exchange |
| Allocation, HTTP, HLS and read barriers | 250 | In part: mimalloc saved about 20 |

The rows are estimates from the profile, less that of `steady`. At the roofline the 5.5 parts alone take 370 µs,
five small exchanges 105 µs, and the cryptography 150 µs. So the target is beyond the roofline as long as a join
includes its media. The handshake, the first suspect, is a seventh of the cost.

## Not tried

Kernel TLS, which the kernel lacks; HTTP/3; and a pacing rate.

`splice` from a ring of ciphertext would avoid the socket's pages, a fifth of `steady`. A page may be reused only
once the client has it, which an acknowledgement does not prove on loopback, and a round trip of 50 ms would hold
24 KiB per viewer. MSG_ZEROCOPY has an exact completion, but needs a real network card to be measured.

## 60 s instead of 8

At c2af1cf the main rows were repeated with the workload's full 60 s. nginx lost more than livetier: on `thin` it fell from 2,477 to
about 1,550, and on `steady` by parts on time from 1,000 to about 650. The admission limit of 90% did not visibly cost capacity; the
rounds differ by 25% through the host alone. `rewind` missed a join gate in all six trials, with the cores 57 to 82% busy on average.
The suspect was the handshake throttle, but the cause was [admission](edge-admission.md#the-first-seek).

## At f774c86

On A with a quiet host, `steady` held 3,200 per core three times at 82 to 86 µs, which equals the roofline loop's 82 to 89. The distance to its capacity is
therefore the idle time that key frames and admission's 90% need, not cost. No higher load was tried.

`cleartext` collapses above its capacity: 2 to 26% of the viewers were without a stall at 2,500 to 3,200 per core. Every throttle on joins acts on TLS
handshakes, which it does not have. That is the probable cause, and it is not tested. 50 streams cost 26% more than one at 6,000 thin viewers per core, in one run:
11% of the edge's samples were outside its workers, and the profile is otherwise flat.
