# Keeping rewinds away from ingest

## Problem

Rewind reads raised the acknowledgement p99 from 7 to 24 ms, and from 36 to 392 ms on an overloaded machine.
They had their own disk queue, but their TLS ran on the threads of ingest. Their memory had no limit either.

The old benchmark also decrypted 1.4 GB/s on the threads of its timed client. `cargo bench --bench origin -- rewind`
gives the origins 3 vCPUs, the client 1 and 64 readers 4, so its figures are not comparable with those.

## Options

One run each, in tmpfs, just before 7a6c79a. The variants differ only in `NICE_INCREMENT`. Times are p50/p99 in ms.
"Busy" adds 12 spinning processes on the origins' CPUs.

| Variant | Machine | Acknowledgement alone | With rewinds | Rewind fetch | MB/s |
|---|---|---|---|---|---|
| Shared threads (0.1.0) | Idle | 3.0/6.0 | 17/54 | 5/14 | 1,260 |
| Own threads, nice 0 | Idle | 2.7/4.9 | 6.2/24 | 8/26 | 810 |
| Own threads, nice 10 | Idle | 2.9/6.7 | 2.0/7.3 | 7/23 | 989 |
| Shared threads | Busy | 9/29 | 41/90 | 14/36 | 477 |
| Nice 0 | Busy | 22/45 | 27/50 | 25/55 | 280 |
| Nice 5 | Busy | 22/42 | 22/56 | 62/131 | 113 |
| Nice 10 | Busy | 21/45 | 22/54 | 193/385 | 35 |
| Nice 19 | Busy | 14/34 | 16/40 | 1,102/2,296 | 6 |

I expected the priority to matter on the busy machine. There the separate threads give nearly the whole gain, and
the priority matters when the rewinds themselves fill the CPUs. Nice 19 would break a shield's 1.5 s limit.

I chose nice 10 first. Three alternating runs at 0032c65, p99 with rewinds: idle 43, 46, 51 ms before and 9.1, 9.7, 9.1 after (6 to 7 alone);
busy 119, 112, 121 before and 61, 34, 41 after (26 to 41 alone). One run with uncached reads from the disk that all
three origins sync to: 52 before and 18 after (9 alone). So a few milliseconds remain at saturation.

The cost is about a quarter of the peak rewind rate when idle, and nearly nine tenths on a machine at four times its capacity.

## That choice was wrong

At a load of 80, an audit had 5 of about 1,500 single rewinds refused: a low-priority thread yields to every process,
not only to ingest. A refusal breaks a promise, and 15 ms of delay does not. Since 27ab70a only the reads have nice 10,
and one that takes 60 ms is repeated at normal priority. `experiments/ingest/low-priority-rewind-senders.patch` restores the first design.

| p99 in ms | 0.1.0 | All at nice 10 | Reads at nice 10, hedged (2 runs) |
|---|---|---|---|
| Acknowledgement, idle | 43 to 51 | 9 to 10 | 22, 24 |
| Acknowledgement, busy | 112 to 121 | 34 to 61 | 43, 53 |
| Rewind fetch, busy | 51 to 55 | 276 to 412 | 113, 104 |
| Slowest of 120 cold reads through an edge, 8 spinners on 2 shared vCPUs | 79 | 189 | 50 |

On the idle machine that is no better than nice 0. Getting both gains needs senders that leave the low priority when other
processes starve them. A thread cannot raise its priority without privileges, so connections would have to move between two
runtimes. Not built.

## Design

- A shield's connections look alike at accept, so a connection moves at its first rewind. That needs no protocol change.
  `join` fetches share that connection, and so its threads.
- A descheduled thread must not hold a lock of ingest. So the lookup runs on the main runtime, and returns a file
  name and an offset. History pages are copied there too.
- I first meant to run the other handlers of a moved connection on the main runtime. They would wait for the
  HTTP/2 connection's mutex, which a rewind thread holds while it writes. Not built.
- The idle I/O class was not tried: `mq-deadline` can postpone it for 10 s. The bound of four reads, and four repeated ones, applies under every scheduler.
- The memory budget is per connection. Per shield, the dead connection of a machine that lost power would
  block that shield's next process until the keep-alive fails.

## Time slices instead of priorities

What ingest needs is to run first, not to get a larger share. Since Linux 6.12 a thread can ask for a time slice without
privileges, and a waking thread preempts one with a longer slice. Acknowledgement p99 in ms, without and with rewinds, from
single runs of four variants at a time. The machine was half as fast in the second series.

| Slice of ingest; of rewinds | First series | Second series | With 12 spinners | Rewinds with spinners, MB/s |
|---|---|---|---|---|
| Default; default | 2.4, 15.7 | | 38, 39 | 207 |
| Default; 3 ms as `SCHED_BATCH` | | 7.1, 17.6 | 46, 43 | 209 |
| **Default; 20 ms** | 2.8, 7.0 | 6.5, 13.2 | 38, 53 | 196 |
| Default; 100 ms | | 7.3, 14.5 | 42, 48 | 204 |
| 0.3 ms; 3 ms | 2.5, 6.4 | | 15, 28 | 212 |
| The same, and rewinds at nice 4 | 2.9, 6.3 | | 14, 21 | 119 |
| 0.1 ms; 100 ms | | 6.7, 9.3 | 21, 26 | 175 |

The long slice removes about two thirds of the added delay, and costs rewinds nothing on a busy machine. Short slices for
ingest are better still here, but they also shorten the slices of every other process on those CPUs, and a
[starved shield](shield-admission.md) beside the origins then failed. At a shield, long slices for rewinds made live parts
later, probably because those threads lock the cache.

Three alternating runs of 8b1e00e and 64d28ef on another VM gave a smaller gain. Without and with rewinds: 12 and 21, 16 and 26, 14 and
29 ms before; 8 and 22, 16 and 18, 12 and 17 after. With spinners there was none: 59 to 94 before, and 63 to 70 after.
