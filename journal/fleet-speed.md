# The fleet's own speed

**Problem.** The fleet must hold 2,000 full-bitrate players per core, and 8,000 thin ones at under
8 KiB each, on machines that allow about 24,000 writes a second.

**Design.** One event loop per thread, sans-I/O players, and GET-only HTTP clients that read through
one 256 KiB buffer. A playlist body is compared with the last 8 distinct ones and parsed only if new.
`loona-hpack` was rejected from its source: it builds a hash map of the Huffman code for every string,
and nginx Huffman-codes its headers. Our decoder skips all but six headers. A client on hyper was not
built, so there is no figure for it.

Figures are from `bench/fleet/run` on reserved cores of a machine that was busy elsewhere, builds in
turn, 6 s after a 4 s ramp. An interval is one part duration.

## What voids a run

At first (8a472d5) the loop read every ready socket before any timer, so the scheduling lag included
the whole burst of each part. That voids any run in which the server is faster than the fleet's
core, even at a third of a core with every gate held. Timers are now served between sockets (444db21).
So that a saturated fleet still voids, they wait once a batch of sockets is 200 ms old.

| Scheduling lag p99, ms | Sockets first | Timers between sockets |
|---|---|---|
| 8,000 thin | 72, 77, 91 (all void) | 1.9, 2.5, 3.1 |
| 2,000 full | 254, 215, 248 | 15, 53, 85 |

## Memory and CPU

| Change | Before | After |
|---|---|---|
| Allocate response state when the response begins (e664221), KiB per thin player | 8.1, 8.1, 8.2 | 6.9, 7.0, 6.5 |
| All changes up to e664221, µs per thin player and interval | 13.5, 14.1, 15.0 | 14.6, 14.1, 15.6 |
| Steering polls on a 500 ms grid, writes/s for 4,000 players on shared connections, one run | 798 | 336 |

We expected the smaller exchanges to save CPU too, since the thin profile is flat and led by first
touches of cold state. They did not. The library's Huffman encoder was 8% of the profile with CMCD and
tokens, and was replaced in the same commit; that workload was not timed again.

## Deferred writes

Requests wait up to 5 ms on a shared connection or while a response is arriving. The alternative is
`experiments/fleet-immediate-writes.patch`, which ran at e664221.

| | Deferred | Immediate |
|---|---|---|
| Full, µs per player and interval | 120, 122, 130 | 125, 122, 95 |
| Thin, the same | 14.6, 14.1, 15.6 | 14.9, 14.1, 14.9 |
| Writes/s, 4,000 thin players on 40 connections, one run | 120 | 122 |
| Join p50 in that run, ms | 56 | 15 |

On loopback the delay gains nothing and costs 40 ms per join, because the edge's one write per
connection arrives in one read. It stays for real networks, where a burst arrives in many reads and
writes are the scarce resource. That gain is not measured.

## Full bitrate is marginal

The profile at 2,000 players: AES-GCM 14%, the kernel's copy 13%, sending on loopback 16%, the
byte comparison 6%, CRC-64 5%, the copy in rustls 4%, and a long flat tail. Decryption and the copy
alone are about 30 µs per interval, a limit of 11,000 players per core.

The core was 57 to 78% busy, with the joins of the short ramp still catching up, but no such run
passed: seven were void and two missed a gate. A key-frame interval has twice the bytes, so its burst
lasts longer than the 200 ms allowance. The allowance was not raised to fit. The ramp is now 10 s.
The only runs with it were at a load average of 50 to 220, and were void. On an idle 8 vCPU VM, three
60 s runs later passed with the core 55, 57 and 58% busy and 1.2 ms of scheduling lag: the limit had
been the busy machine.

An allocator, preloaded, does little for 8,000 thin players. In µs per player and interval: glibc 14.3,
12.8, 13.2; mimalloc 12.5, 12.6, 13.6; mimalloc with large pages 12.0, 11.9, 12.9. We kept glibc.

Not tried: dropping one of the two passes over synthetic bytes (at most 6%), and a record layer of our
own that avoids the copy in rustls (about 7%).

## Joins and proxies

**Problem.** Runs were void during join ramps, and the instruments took the cores that the nodes needed. In
`provider-failover` on 8 cores, the fleet had 28% of all samples and the link proxies 14%.

*Fleet* (dce7aa4). A run of segments that is byte for byte that of an earlier 2-hour playlist is neither parsed
nor kept again. A certificate chain is verified once a second; every handshake's signature still is. We did not
time the two apart. Builds ran in turn, three times, on 5 cores, and about 60% of each run was its ramp.

| | 827a1f8 | After | After, with at least 500 µs between polls |
|---|---|---|---|
| 2,400 `match` players for 7 s: CPU, s | 10.6, 11.2, 11.9 | 10.0, 10.8, 11.1 | 10.2, 11.2, 10.9 |
| Peak memory, MB | 287 to 293 | 193 to 199 | 194 to 199 |
| Scheduling lag p99, ms | 12, 13, 10 | 16, 17, 16 | 23, 18, 13 |
| 24,000 thin players for 5 s: CPU, s | 7.9, 7.8, 8.1 | 6.9, 6.6, 6.7 | 6.6, 7.3, 6.8 |
| Media responses, thousands | 774, 770, 757 | 751, 701, 737 | 759, 756, 737 |
| Peak memory, MB | 359 to 362 | 246 to 251 | 249 to 251 |
| Scheduling lag p99, ms | 20, 27, 30 | 12, 15, 36 | 25, 13, 19 |

The gain is small, and at full bitrate the lag was worse. The profile is flat: with thin media it is first touches
of cold state and the allocator, and at full bitrate 40% is the kernel. We expected fewer wake-ups to save both
ends something. They did not (`experiments/fleet-poll-moderation.patch`, which applies to dce7aa4).

*Proxies.* Each 16 KiB passed a channel within one task, which woke another thread, and had a write of its own. The
taps' HPACK library built its Huffman table for every string. Without these, one run of `provider-failover`
had 8,819 samples in the harness instead of 12,006. Two thirds of the rest is the kernel.

`goal` was also void with a fleet lag of 1 ms. Its origins, shields and proxies shared 3 CPUs and used all of them.

## The cup final's players

**A provider's loss** voided the run from 4,800 players per thread on. Each player generated TLS keys for a connection that was then refused, and
the refusal came so early that no two players shared an attempt. TLS now starts when TCP has connected (6e4369e3).

| | Players per thread | Refused connections | Scheduling lag p99, ms |
|---|---|---|---|
| Before | 4,833 | 7,509 | 94: void |
| After | 6,000 | 541 | 12 |

**Steady play.** A response cost 5 µs on a busy Xeon VM. The kernel had 4% of that and the allocator 13%. The rest was spread over 40 functions, each with
its samples on the first load from a player's state. The limit is about 0.5 µs: decryption, checksums and the request's encoding were a tenth of the profile.

| Change | Share of a core |
|---|---|
| Large pages (`glibc.malloc.hugetlb=1`), 10,000 players, in turn | 75% instead of 71% |
| Prefetching over the responses of one read, streams in a queue instead of a map, shared ladders and reused response buffers; 8,000 players, side by side | **37% instead of 52%** |

The four changes were not timed apart. The profile is still flat: no function has over 9%.

**Viewers who joined over two hours** use 15 playlists of each track, and the fleet parsed and kept each. With 14,500 players that took 642 MB, and
the scheduling lag was 84 ms. They now share one run of known segments: 178 MB and 13 ms.
