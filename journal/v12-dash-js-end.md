# dash.js raised errors or never ended when the stream ended

Found by a model tester of players. It requested the segment after the last.

## Cause

It computed numbers from the clock, and a reloaded manifest never became static.

## Fix

The first reload after the end is dynamic, with the final segments. The next is static.

## Other attempts

With only the dynamic manifest, dash.js did not end. With only the static one, it ended, but went on requesting
predicted segments.

The dynamic manifest first had the duration too. A model tester of the fix found that a dash.js that had already stalled
then repeated the last half second for ever. Without the duration it ends. If the end comes over 6 s after the last
part, it can still report an error for a predicted segment.

Holding the request for that segment for 6 s before its 404 let dash.js end without an error. It went on retrying after
the end, so the error would only have come later, and the change was not kept.

## Cost

One more reload.

## Test

`reload_gets_the_final_segments_before_it_turns_static`.
