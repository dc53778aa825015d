# A rewind surge at the size of the cup final

**Problem.** In the [cup final](cup-final.md), 600,000 viewers rewind within a second. Edges collapse the 80% who choose a popular moment. About
1,000 viewers at each edge remain, and each loads four segments of two tracks at once. A European shield serves 18 edges, so it gets
36,000 requests in the first second, and about 110,000 in all. They cover the whole window of 151,000 parts, which no shield has, because
it was prefilled. A tenth of the event cannot show this, because a shield then has one or two edges.

All runs were on 7 vCPUs of a Xeon VM that compilers also used, so equal runs differ by up to 30%. Each had 4 edges with
1,000 such viewers each, thin parts and no taps. CPU times cover 6 s and include the idle load.

## Where the time went

With only those 4 edges, one shield at 72995700 shed requests in four of five runs, and a seek took 0.7 to 3.3 s at p99.

| Work | Threads | CPU time | Limit, and how it is counted |
|---|---|---|---|
| A request, when half of them miss | The rewind runtime | 125 to 160 µs | About 10 µs: one HTTP/2 exchange in `h2` |
| A part from an origin | The relay, of which the engine is one task | 37 µs | About 2 µs: a hash of 300 bytes, and one insertion in the cache |
| Its write to disk | The writer | 10 µs | 0.5 µs in a batch |

The limits are estimates, not measurements. The profile is flat: the largest entry is `memmove` with 5%, and the allocator has 12%.
A part passes about 40 operations on maps, most of which miss the processor's cache. The engine fetches at most 42,000 parts a second, so it
needs 3.6 s for the window, however many cores the shield has. Eight shields also asked the origins for eight copies.

## Options

| Change | Result |
|---|---|
| One thread for each runtime, in case contention was the cost | 9.5 s of CPU time instead of 9.6. A wrong guess. |
| Boxed jobs and futures, a lazy LRU order, one lookup for a segment, one slice for a small response, and batched disk writes | 8.6 and 8.2 s instead of 9.7. A request that hits then costs 50 µs, and a miss 300 µs. We expected twice the gain, and did not time the changes apart. |
| mimalloc, preloaded | 7.1 s instead of 8.6, in one run. Not adopted: it changes the memory use of every role, which was not tested. |
| **Edges divide a burst among the region's shields by rendezvous hashing** | With 4 shields, 126,000 parts from the origins instead of 180,000; 106,000 are distinct. With the second row, seek p99 was 0.64 s instead of 1.65. |
| Edges read several segments ahead | Not built. It helps only with parts as thin as the test's. |
| Shields copy a prefilled window in the background | Not built. It costs the origins a window for each shield, and a disk read passes the same engine. |
| One job for a whole segment | Not built. Hedging, resumption and the rule of one origin fetch all work on parts. |

Hashing divides each shield's misses by the number of shields in its region, and makes their memory caches add up. It applies from 32 open
rewinds on, so a lone viewer still uses the shield that its edge follows, whose failure is noticed soonest. It also applies while a shield sheds.
The earlier rule then chose the shield with the fewest open requests, which would multiply the misses at the worst time. A shield with twice
the open requests of another passes its share on.

**What stands in the way.** The engine's 42,000 parts a second. A shield in a region of two has 75,000 to fetch, half of them in the first second.

## Large parts: the edge's one thread (E9)

In `scattered-rewind`, shields started 90% of the responses within 170 ms, but a tenth of the transfers took over 800 ms. The machine was not
saturated. The edge ran its relay on one thread, which decrypted, copied and hashed every miss, and was 70% busy at 2.5 Gbit/s. We had blamed the disk.

| Threads of the edge's relay | Viewers without a stall, % | Seek p99, s |
|---|---|---|
| 1 | 97.9, 96.5 | 2.2, 2.4 |
| **1, and one for every two workers** | 100, 99.7 | 1.7, 1.8 |

All nodes were on one disk, which compilers used too. The last run had mimalloc. A further run failed with 83% while another test took a quarter of the cores.

## Audio must not be throttled (L2)

A shield with a CPU quota kept only 57 to 70% of its goodput under overload. The taps showed that up to 58% of the started parts were cancelled by the edge.
The edge's throttle refused audio as often as video. A player whose audio is refused changes edge, and abandons the video that is in transfer.

| Throttle | Goodput, Mbit/s; the capacity is 758 | Started parts that were cancelled |
|---|---|---|
| All requests | 474 | 58% |
| **Not parts that are 16 times shorter than the recent mean** | 615 | 2% |

## A pause is not an overload

Seed 9122 of `random` broke P5b on a busy machine, and does so again on one core. After a pause of the host, the shield shortened
every timeout by up to 400 ms, so that [its refusals would arrive in time](bugs/j5-timeouts-do-not-nest.md). It then refused a lone rewind after
330 to 490 ms, while a slow disk was reading it. Timeouts are now shortened only while over 256 KiB of requests wait.
