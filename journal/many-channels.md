# Many channels at the origins

## The problem

A broadcaster runs the final beside its other channels. The targets, for streams of 7 tracks and 21 parts a second:

- 200 streams in phase are acknowledged within 50 ms at p99, and within 250 ms through an origin's crash.
- An origin with 200 windows of 2 hours, or ten of 24, takes under 5% of a core when idle, restarts within 5 s, and holds
  8 MiB for each 2 hours of a stream. That is 55 bytes for each of 30 million parts, of which the checksum has 16, twice.
- 2 Gbit/s of real-size ingest has a p99 within 150 ms.

At c4b66b60, 20 windows already took 56% of a core, 12.8 s and 36 MiB each, and 200 streams had a p99 of 395 ms.
`bench/origin/channels.py` measures all of it.

## Each change by itself

These are single runs, with three origins and the publisher on four vCPUs of a Xeon whose other cores were overloaded, and
the data in tmpfs. Latencies there mostly show that the four processes share the cores, so the CPU times matter more.

| With 20 full windows | Idle CPU | Restart | MiB a window | CPU µs a part with 20 live streams: receiver; peers |
|---|---|---|---|---|
| c4b66b60 | 50 to 56% | 12.8 s | 36.4 after the prefill, 29.6 after a start | 735; 499, 540 |
| Sharded index, marks in place, paced collections | 12 to 13% | 2.8 s | 13.7 | 682; 467, 510 |
| And batched writes, packed pages | 7.8 to 8.6% | 1.8 s | 9.0 | 425; 269, 273 |
| An origin with no data | 5.9 to 7.4% | 0.4 s | | |

| With 200 live streams and no history | p50, p99 in ms | Requests a part | CPU µs a part on the three origins |
|---|---|---|---|
| c4b66b60 | 195, 395 | 1.10, and 1.37 with a crash | 259, 195, 205 |
| Batched writes | 83, 180 | 1.45 | 125, 115, 148 |
| And no hedges in a burst, combined proposals | 66, 108; 65, 140 | 1.00 | 150, 52, 61 |

| With 200 full windows, one origin's store alone | Load the index | Scan for missing parts | One collection |
|---|---|---|---|
| Appends to 65,536 shards; lookups in the timeline's order, with prefetches | 5.5 s | 15 s | not measured |
| 256 partitions first, on 4 threads; sorted lookups under a mutex | 2.1, 1.7 s | 4.7, 5.1 s | 5.4, 5.1 s |
| The same under a read lock | 1.1 s | 1.5 s | 4.4 s |

## Options

**Garbage collection.** Reference counts would make each expiry constant work. But snapshots from peers, new epochs,
recordings and pins would all have to keep them right, and one wrong count deletes acknowledged data. Files in time order for each
stream need an fsync for each stream in each burst. Neither was built. Mark and sweep stays, since it derives everything from the
state. It marks in place, and its interval grows with the number of parts, so its share of a core is constant. The price is
disk space while there is room, and a later return of a deleted stream's space.

**The index.** A B-tree took about 85 bytes a part, and a hash table with the same entries takes 33 to 66, depending on its load.
Sorted shards take 26, and 3% of slack. A prefix of 64 bits would save 8, but a publisher could then craft two parts that evict each other.

**The timeline.** Its segments alone took the whole budget, 53 bytes a part. Packed pages take about 17 for the smallest parts.
They keep the interface of the queue, which lends references, because a page caches its elements until the next packing pass. The checksums
of a page are contiguous, so a collection unpacks nothing.

**Snapshots.** Writing them less often would bound the average cost, but leave a write of 500 MB beside live fsyncs. Storing pages as
parts would make the log depend on the part files, which may be full or lost. So pages have their own files, named by their content. With
200 windows, a snapshot writes 18 MB instead of about 1.3 GB, and comes after 36 MB of log instead of 4.

**Hedging.** Batching made it worse at first: the median fell, the hedge delay with it, and 45% of the parts were sent twice. A hedge now waits
while its origin keeps answering other requests.

## Wrong guesses

- A lookup in the 800 MB index was estimated at 50 ns, with prefetches to overlap the misses. It took 500 ns, probably because each also
  misses the TLB in a virtual machine. Sorting the lookups costs less than that.
- Sorting on four threads and searching under a fair mutex was slower than one thread would be. Each handover wakes a thread.
- The first collector gave the lock to writers after each 4,096 entries, but a batch of uploads took it once for each part. With 200 windows
  that run had a p99 of 317 ms. A batch now takes it once.
- glibc's allocator is about 20% of the receiver's profile. `mxfast=0`, a larger `trim_threshold` and `top_pad`, and `tcache_count=1000` gained nothing:
  150 and 153 µs a part without them, and 162 to 172 with them.
- `tokio::sync::watch` wakes its receivers in a random order, which made the simulation nondeterministic. A batch has a channel for each upload.
- The first capacity check took a track's bitrate from its open segment. Key frames then counted several times, and of 106 streams that
  started together some were refused. That voided the 2 Gbit/s runs below. It now counts complete segments.

## The result

Three alternating runs on an otherwise idle 32-vCPU EPYC, with four vCPUs for each origin and for the publisher. In the new version's runs
a second cluster used the other 16. The third pair waited 30 to 35 s for the host's CPUs. Latencies are from the scheduled send, in ms.

| | c4b66b60 | 30197694 | Target |
|---|---|---|---|
| 200 streams in tmpfs: p50 | 78, 98, 106 | 51, 37, 29 | |
| The same: p99 | 150, 204, 231 | 121, 99, 294 | 50 |
| The same: CPU µs a part, mean of the origins | 265, 396, 405 | 109, 106, 134 | |
| The same with the leader killed: maximum | 391, 303, 438 | 104, 87, 78 | 250 at p99 |
| 200 streams with full windows on disk, during a collection: p99 | not run | 64, 77, 97 | 50 |
| The same with the leader killed: maximum | not run | 179, 183, 202 | 250 at p99 |
| 300 streams: p99 | not run | 162, 135, 189 | |
| 1 Gbit/s in phase: p99 | 278, 298, 524 | 137, 131, 140 | |
| 2 Gbit/s in phase: p99 | 498, 482, 931 | void | 150 |
| One real-size stream: p50; p99 | 7.6 to 8.5; 15 to 18 | 7.7 to 8.2; 14 to 18 | |
| 200 windows: restart of one origin, with an empty page cache | not run | 4.4, 4.8, 5.0 s | 5 s |
| The same of all three; of one after the live runs | not run | 5.3 to 5.5 s; 6.9 to 9.8 s | |
| 200 windows: MiB each after the prefill; after a start | not run | 8.2; 7.2, 7.3, 7.5 | 8 |
| 200 windows: idle CPU between collections, which add about 1% | not run | 9.3 to 10.7% | 5% |
| No data: idle CPU | 5.9 to 7.7% | 6.6 to 9.2% | |
| Ten windows of 24 hours after the prefill: idle CPU; MiB for 2 hours | not run | 9.7 to 10.9%; 8.1 | 5%; 8 |

The restart with ten windows of 24 hours was not measured: that case polled other ports than those of its stored configuration.

## Where the time goes

| | Measured | The hardware's limit, and how it is counted |
|---|---|---|
| A burst of 1,400 thin parts | 150 ms of CPU on each origin, or 38 ms on four cores, and 120 ms in the publisher | About 5 ms: 3.2 MB to hash, encrypt and copy at 1 GB/s on four cores, and three fsyncs |
| A burst at 1 Gbit/s, 42 MB on average | 280 ms of CPU on each origin, or 70 ms on four cores | 20 ms to write it at the disk's 2.1 GB/s |
| A restart with 200 windows | 4.4 to 5.0 s, and 9 s of CPU | 0.7 s to read 850 MB of index files and 520 MB of pages at that rate |
| Memory for a part | 50 bytes | 32 for the two checksums |
| An origin without data | 1,770 wakeups a second of 33 µs each | |

The profile of an origin under thin uploads is flat. Of its samples, the handler with its router has 31%, the HTTP/2 server's connection
14%, the log's driver 16%, and the store 4%.

## What stands in the way

- **50 ms at 200 streams** needs about half the CPU time for each upload, or fewer requests. An ingest request that carries one part of each
  track would divide them by seven. The benchmark's single publisher needs 30 ms of its four cores for a burst too.
- **2 Gbit/s** in phase is twice the burst that already takes 135 ms, at a segment's key frames. The same rate out of phase was not measured.
- **5% when idle** is below the cost of the heartbeats every 20 ms and of the driver's 5 ms timer, which the failover time depends on. The stored
  data adds about 3%, mostly for the scrub's 2,000 reads a second.
- A refill of an empty disk still makes one request for each part, and holds a reference to each in memory. It was not measured with 200 windows.
