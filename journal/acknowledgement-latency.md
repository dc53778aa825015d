# The acknowledgement in one site

## Problem

In the event, the median acknowledgement took 21 to 31 ms, against a stated limit of 6. The target was to halve it.
**That is missed.** It fell by 27 to 40% against c4b66b60, to 15 to 18 ms, and the limit of this protocol on those machines is 11.

## The question for separate machines

On one machine, a message costs almost nothing and the three origins share one disk. So it cannot show how the time divides
between round trips, bytes on the link, fsyncs and threads, nor what a change gains there. Three origins and a publisher can.

They were AMD EPYC VMs with 8, 8, 8 and 4 vCPUs, with ext4 on a loop device, and a user-space tunnel with an MTU of 60,000.
The load is the event's: a thin and a real-size stream of 7 tracks each, without history, shields or taps.
`bench/origin/acknowledgements.py` runs it, and `bench/origin/site_limits.py` measures the machines.

## The limit

| Measured without livetier | ms |
|---|---|
| Round trip after 20 ms of idleness | 2.3 to 2.9; 2.6 below |
| The same with 790 kB | 4.9 to 5.5, which is 2.2 Gbit/s |
| Append and fsync of 200 B; of 790 kB | 1.8 to 2.7; 2.6 to 5.3 |
| Append and fsync of 300 B; overwrite and fsync (on other machines of the same kind) | 0.8 to 1.5; 0.4 to 0.5 |

An upload to the leader needs three round trips: the client's, the second copy's and the log's. It needs three fsyncs in sequence: the
part, the entry, and [the note that two disks have the entry](unproven-tail.md). That is 7.8 + 2.0 + 2 × 0.5 = **10.8 ms** for a thin part.
The median real part has 53 kB, and 97 kB with the smaller ones, which adds 0.7 ms on two links. The last part of an instant adds about 4 ms
on the links and 1.5 on the disk. The earlier limit of 6 had counted 2.5 round trips of 2 ms, 1 ms of fsyncs, and no bytes.

## Where the time goes

Medians in ms, as thin; real. Each is the middle one of three alternating runs with `--trace`. Two thirds of the publishers begin at a follower.
"Before" is a5366546 with the trace. Medians do not add up exactly.

| Phase | Limit | Before | After | What it waits for |
|---|---|---|---|---|
| Client and its link (total less the origin's request) | 2.6 | 4.1; 3.6 | 3.9; 3.2 | A round trip. The rest was not divided between the publisher and the tunnel. |
| Receiving the body | 0; 0.4 | 0.0; 2.2 | 0.0; 2.1 | HTTP/2 interleaves the 7 bodies |
| Hashing, on each origin | 0 | 0.0; 0.1 | 0.0; 0.1 | |
| Two copies | 4.6; 5.0 | 5.2; 6.1 | 5.1; 5.6 | A round trip, and the next two rows |
| … a peer receives the bytes | 0; 0.4 | 0.0; 0.6 | 0.0; 0.5 | The link carries both copies |
| … and syncs them | 2.0 | 2.5; 2.9 | 2.3; 2.7 | Its own fsync, and the remainder of the previous one |
| Commit | 3.6 | **9.2; 8.3** | **5.4; 4.6** | One round trip, or two from a follower, and the next row two or three times |
| … one write of the log | 0.5 | **1.6** | **0.8** | |
| Total | 10.8; 11.7 | 18.3; 20.4 | 14.3; 16.3 | |

No timer is on the path, and the machines were about 95% idle. The parts of an instant reach the log over about 6 ms, so the log wrote
without a pause, and most entries first waited for the previous write. The time of one write so counted about three times.

The slowest 1% took 29 to 35 ms before, and 24 to 30 after. Steal time makes a much longer tail: with 6 to 18% of it on one or two origins, the p90 reached 92 ms.

## The result

p50 / p99 in ms, of 672 parts each, in the order in which they ran. Steal time was 0.1 to 1.7% over the whole series.

| Round | c4b66b60 | The start of this work | f320579a |
|---|---|---|---|
| 1 | 30.2 / 58.1 | 23.3 / 34.9 | 18.0 / 32.2 |
| 2 | 26.9 / 57.7 | 23.9 / 37.1 | 16.1 / 26.9 |
| 3 | 19.9 / 38.3 | 21.7 / 36.3 | 14.6 / 23.8 |
| p50 of only the publishers that began at the leader | 39.1, 23.9, 18.1 | 22.0, 20.6, 20.4 | 15.5, 16.0, 14.9 |

The machines became faster during the series, which favours the build that ran last. The traced series after it was steadier, and shows less:
18.9, 18.9 and 20.2 before, and 15.6, 15.0 and 14.6 after, which is 17 to 28%. A new cluster usually elects the origin that publishers try
first, so until its first election it gains only what the last row shows.

A burst of many streams is bound by CPU time, and did not change. With `channels.py --streams 60` and all processes on 4 cores, the p50 was 34.7 and 37.9 ms
before, and 35.6 and 32.3 after.

## Each change by itself

Runs in sequence were useless here: one build had 15.3 and, two minutes later, 20.5 ms. So four clusters ran at once on the same machines, 83 ms
apart, with the switches of `experiments/ingest/acknowledgement-variants.patch`, which applies to f320579a. These are the p50 of two such runs,
with 2 to 19% of steal time on the origins. A difference under 2 ms in the total is within the noise, and only its phase shows it.

| Change | Without | With | Its phase | Verdict |
|---|---|---|---|---|
| The log overwrites zeros | 24.0, 20.2 | 22.8, 16.6 | A write: 1.7 and 1.4 to 0.9 and 0.8 | Kept |
| Clients upload to a near leader | 24.0, 20.2 | 20.5, 16.7 | The commit: 11.8 and 9.2 to 8.8 and 7.3 | Kept |
| Both | 24.0, 20.2 | 19.0, 14.4 | | The base of the rows below |
| A follower delegates to a near leader, instead of the client moving | 17.4, 14.7 | 20.3, 16.5 | | Rejected. It has the same number of round trips, but needs two given machines to be fast, and loses the batches. |
| The third copy is sent 40 ms later | 17.4, 14.7 | 19.0, 16.0 | Two copies of a real part: 7.5 and 6.0 to 10.1 and 10.5 | Rejected. The faster of two peers gains more than half the bytes. |
| Reno instead of BBR, by a preloaded library | 17.4, 14.7 | 18.0, 14.5 | | No gain |
| The log's driver on a worker thread | 17.2, 29.0 | 21.5, 23.2 | | No gain that these runs can show |
| Concurrent fsyncs of a part file | 17.2, 29.0 | 19.9, 24.9 | A real copy: 3.5 and 3.6 to 2.9 and 3.3 | Rejected. It needs new rules for a failed fsync. |
| Part files overwrite zeros too | 17.2, 29.0 | 18.8, 21.2 | A real copy: 3.5 and 3.6 to 1.2 and 1.4 | Not shipped: see below |

A write of the log now also starts without a task of its own. That was in all variants, and was not measured by itself.

**The log's padding.** An append changes the file's length, so its fsync commits the file system's journal, behind that of a part file.
The log now extends its file with zeros, by a quarter and at most 64 KiB, and overwrites them. That writes its bytes twice. Release 0.3.0 takes
the zeros for a torn end. The length no longer reveals an earlier copy that is restored in place, so each write compares the last bytes of the
previous one. On a file system without a journal, an append took 0.3 ms and an overwrite no less, so there is no gain there.

**The near leader.** A follower's reply names it, and the client moves. Moving the leadership to the client instead was rejected by reasoning: it
adds elections to the normal path, and cannot serve two clients. The cost is that a fault of the leader now always hits the receiving origin. In
`origin-failover`, the slowest acknowledgement was 113, 113 and 141 ms, against 89 and 109 before and a gate of 250. A client that cannot reach
the leader loses one hedge delay a minute.

## Wrong guesses

- I expected the bytes, BBR's pacing and hashing to dominate. A thin part took only 2 ms less than a real one.
- I expected delegation to be the fix, since it exists and saves the same round trip.
- I took the 31 ms for a property of the code. 11 are the protocol on this hardware, and steal time can add as much again. c4b66b60 took 20 to 30 ms on one set of machines within three minutes.

## What stands in the way

Half of 22 ms is the limit itself, of which three round trips are 7.8 ms. Two things remain.

1. **Zeros in part files** save about 2 ms of each copy, as measured above. But every byte of media is then written twice, and the prototype's
   fill of a new file stalled uploads for over 200 ms. It needs a paced background writer, and changes the accounting of space.
2. **The second copy and the log in one round trip** would save 2.6 ms and an fsync. A later leader must then decide or cancel each entry whose bytes it lacks:
   see [three sites](three-sites.md#options-for-one-round-trip). It was not built.
