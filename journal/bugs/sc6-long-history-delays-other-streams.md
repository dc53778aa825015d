# SC6: loading 64 tracks of 24 hours delayed the other streams of an edge

A model fixer saw it in `documented_maxima.py streams=1 tracks=64 history=86000`: another stream was 2.1 s late and got 503, and a new edge served the oldest part after 25 s.

## Cause

Each page of a requested track makes the edge list that stream again, on the thread that lists all streams. Every track that has gained a page is then rebuilt from its
oldest segment. The rebuild copied each segment with its parts, only to reduce it to an entry. That is up to 2.7 million copies, 42 times. A profile had
68% of the edge's CPU time in that thread.

## Fix

A rebuild creates the entries of old segments directly. One run each, with the same stored stream, on 4 saturated vCPUs:

| | Before | After |
|---|---|---|
| The other stream's latest part, at the first edge and with a new one | 1.5 and 3.2 s | 1.0 and 0.47 s |
| Its replies of 503 | 11 and 37 | None |
| A new edge serves the oldest part after | 24 s | 9.6 s |

## What remains

The rebuilds still read all entries, and the tracks finish loading together. Keeping the old blocks would avoid that, but they are aligned with the oldest segment,
so the last page moves them all. It was not built.

## Test

`rebuilt_listing_equals_an_extended_one_and_copies_only_recent_segments`.
