# Part bytes on the origins

## Problem

A key-frame part is 600 kB and a heartbeat is due every 20 ms, so bytes cannot go through the log.
Apart from the log, they are on disk before anyone knows whether they will commit, or under which
index. They must survive until then, and be deleted otherwise.

## Decisions

These were made by reasoning about counter-examples; the alternatives were not built.

**The key is the checksum.** Racing uploads cannot overwrite each other, a hedged upload is stored
once, and every read verifies itself. A key by position would need a rename at commit.

**All streams share one file,** so the seven parts of one instant share an fsync or two. A file per
stream would make expiry trivial, at an fsync per stream. Shared files need compaction when windows
differ: a file is copied only if it is under half live and has stopped shrinking, so ordinary expiry
copies nothing.

**A proposal expires, by the replicated clock.** The first idea was to delete unreferenced bytes after
a minute. But an origin can pause between the fsync and the proposal, and an entry can commit after
an hour without a quorum: a record without bytes. Now a proposal is void after 20 s of replicated
time, and its bytes are pinned for as long. The same limit bounds the set of identifiers that makes
repeated proposals harmless.

**A duplicate is stored again before its 200,** so the reply means two synced copies now.

## Power cuts

Three 2-vCPU VMs, at commit 48ee533, under `livetier publish --parts-per-segment 60 --size-scale 0.5`
(210 parts a second). A cut killed the process and dropped its unsynced writes; it did not tear
blocks. There were 28 cuts in 170 s: 11 of one machine and 17 of all three, issued together and done
within half a second.

`livetier audit`, through a new shield and edge, then read back all 40,768 acknowledged parts and 679
segments without a failure. Acknowledgements took 15 ms at p50 and 28 ms at p99.

That run's control, with fsync stubbed out, was inconclusive: its parts were not audited.

The test was repeated at f55cd60. The origins' logs show 31 cuts in 190 s, of 32 scheduled: 13 of one machine and
18 of all three. All 40,320 parts and 665 segments were read back. This time the control preloaded a library that
skips the fsync of part files only, so that the log survives to name what is missing. After one cut of all three, the
audit stopped at its limit of 50 failures, and the origins counted 2,048 to 2,289 lost parts.

## What went wrong

**Slow links.** A 4 MB part over 8 Mbit/s between origins was never acknowledged. The quorum timeout
(1.7 s) ignored the size, so it now lasts up to 15 s while there is a leader. The test still failed:
the keep-alive ping waited behind the part in the socket, and closed the connection after 3 s.
`TCP_NOTSENT_LOWAT` fixed that.

**History.** A thin 2-hour prefill (151,000 parts) took about 90 s on 2-vCPU machines, although a
batch was one log entry: each part still cost two peer requests and three blocked threads. With one
request and one fsync a batch it takes 4.8 s, on a busy 22-vCPU machine. A live stream beside it had
acknowledgements of at most 70 ms.

**Floods.** 300 uploads of 16 MB, 100 at a time, over HTTP/1.1 and then HTTP/2, with a 96 MiB budget
for bodies. Peak memory of the origin after each, one run a row:

| Version | HTTP/1.1 | HTTP/2 |
|---|---|---|
| Requests wait for the budget | 432 MiB | 603 MiB |
| They get 503 at once, since each waiter held a 2 MiB receive window | 438 MiB | 471 MiB |
| glibc returns blocks over 1 MiB to the kernel | 266 MiB | 266 MiB |
| Content-Length is reserved at the start | 162 MiB | 203 MiB |

The last step was meant to be part of the second. A timeout wrapper hid the body's size hint, which a
test with stalled uploads revealed. During the last run a live stream had acknowledgements of at most
114 ms.

That flood was too small. 2,000 connections with one such upload each took an origin to 513 MiB over HTTP/1.1 and
1,150 MiB over HTTP/2, in buffers outside the budget. With a yield to the handlers after every 16 KiB of input,
and a 16 KiB HTTP/1.1 buffer, the peaks are 318 and 321 MiB. That is a measurement, not a bound: the receive windows
would allow more. Uploads through the peers beside it had a p99 of 9 and 246 ms and maxima of 5.2 and 0.4 s, but their
client shared a task with the set-up of the flood, so the benchmark no longer prints them.

**Rewind reads** at first seemed to raise the acknowledgement p50 from 12 to 46 ms, but the benchmark
ran its readers and its timed client in one task. With separate tasks on idle cores, 1.4 GB/s of reads
raise p99 from 7 to 24 ms. On a machine with a load of over 100 they raised it from 36 to 392 ms: reads
are limited to four at a time on the disk, but had no lower CPU priority. See [rewind-isolation.md](rewind-isolation.md).
