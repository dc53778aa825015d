# Old media after live parts

## Problem

In one of two runs of `goal` at 8b1e00e, 72% of the live viewers on the busy edge stalled when 280 others rewound, and one
rewind broke P3a. Each rewinder loads three segments in a row, about 0.8 GB in all. Those bodies were in the interactive queue,
which gets half of a saturated thread, and live viewers without hints waited in the same queue behind writes of 1 MiB.

## Options

| Option | Assessment |
|---|---|
| Treat large bodies as bulk | Not built: a live key frame is as large as a segment of a lower rendition. |
| Demote the connection | Not built: a proxy's connection carries live viewers too. |
| A queue in the order of readiness | Not built: a socket takes a segment in several writes, so a first segment would share the thread with everyone's later ones. |
| **Mark the response; send its first 64 KiB at once, and the rest in the order of the requests** | Chosen (be98d7f) |

The prefix starts the response within P3a's second, and holds a whole audio segment. It costs one more write for each video segment.

## Results

`goal`, single runs of the whole suite or of a part of it, all at the size that 8b1e00e had:

| Build | Live viewers of the busy edge who stall | Lag p50 in the worst second, ms | Seek p99, ms |
|---|---|---|---|
| 8b1e00e | 72%, none | 852, not recorded | 999, 422 |
| With the queue and the new admission | None in three runs | 197, 360, not recorded | 520, 778, 942 |

The queue was not measured without the new admission, but nobody joins during that event.

The first version also deferred the segments of whole-segment players who had just failed over. Their resume p99 was 999 and
1,040 ms, against 516 and 532 without the queue, so a connection's first second is exempt. Later runs showed that much spread without the queue too.

Not done: the first segment of a seek is bulk, although its viewer has nothing in reserve. A bulk wait counts towards
admission only beyond 1 s.
