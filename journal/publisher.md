# The publisher: hedging and prefill

## Hedge delay

One origin fault may delay an acknowledgement by 250 ms. A paused origin gives no error, so the client
must try another while the first request is still open. Every ingest request is idempotent, which makes
that safe.

I paused the origin that the publisher was using for 2 s, with the reference bitrates in 40 ms parts and
state in memory (`experiments/ingest/fixed-hedge-delay.patch` on 2a4c90a; load average about 40 on 32
vCPUs). The slowest acknowledgement of each of 6 runs, in ms:

| Hedge delay | That origin is a follower | It is the leader |
|---|---|---|
| None | 1977 to 2044 | 1992 to 2013 |
| 120 ms | 128 to 133 | 129 to 138 |
| 60 ms | 69 to 75 | 68 to 112 |
| 30 ms | 17 to 56 | 29 to 40 |

The gap is the delay plus one commit. I chose 60 ms: on the shared disk, healthy acknowledgements had a
p99 of 36 ms, so 30 ms would duplicate key-frame parts just when the disk is slow, and 60 ms still leaves
time to reach the third origin. The delay rises to three times the median of the last 64 replies, so a
slow disk does not triple the load. A mean would let one failover raise the delay for the next.

A losing attempt is not cancelled. Resets that queue at a paused origin make `h2` close the connection
when it resumes, and the record needs each attempt's outcome.

## Prefill

Two hours are 21,600 parts per track, and each part needs its predecessor committed.

| Design | Result |
|---|---|
| One request per part | 60 s of history took 13.6 s on the busy shared disk, so 2 hours would take 27 minutes |
| Several requests in flight | Not built. If part 0 of the next segment overtakes a last part, the origin closes the segment early, for good. |
| One part per segment in old history | Not possible: the part target limits a part's duration. |
| Batches of 30 parts, each one log entry | 87 s for 2 hours of thin history (load average about 95) |
| Batches of up to 230 parts, which the origins also replicate as one unit (8542dcc) | 4.8 s (load average about 55). The two changes were not measured apart. |

Tracks advance in steps of one batch. With larger steps, audio would finish long before 8 Mbit/s video,
count as silent, and be padded with gaps.

History is the live schedule with a start date in the past. The publisher sends whatever is overdue, so
the join needs no code of its own, and the time that the prefill takes becomes history too.

## Synthetic bytes

A player must verify a part without the publisher, at any offset, faster than an edge encrypts it. The
body is a 2 KiB random table XORed with one 64-bit mask per block, derived from the header. It is
seekable, and gzip cannot shrink it. The record first used XXH3; it now uses CRC-64, because the checker
can combine the CRCs of parts into that of a segment.
