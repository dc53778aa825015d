# V1: Shaka froze for 1.7 s of every 2 s after an encoder's restart

Found by a model tester of players. It showed only the first part of most segments.

## Cause

Playlists omitted each date that follows from the durations. Shaka subtracts the jump of the dates at a discontinuity
from every later date. It derives an omitted date from a segment of its previous playlist, from which it has already
subtracted the jump (`hls_parser.js`, `syncAnchorReference`).

## Fix

Every segment after a stream's first discontinuity has a date.

## Cost

A 2-hour video playlist of such a stream has as many dates as an audio playlist, which is 24 kB with gzip instead of 10.

## Test

`every_segment_after_a_discontinuity_has_a_date`.

On a6658eb, `tests/cases/run V1` failed once beside nine other cases on 12 cores, and then passed in 3 of 3 runs with 3 cores each. In the
failed run, Shaka froze at irregular times and still played the old run 13 and 30 s after the restart. Lack of CPU time is likely, but not shown.
The other 418 fixed cases passed in that sweep.
