# dash.js raised errors or never ended when the stream ended

Found by a model tester of players. It requested the segment after the last.

## Cause

It computed numbers from the clock, and a reloaded manifest never became static.

## Fix

The first reload after the end is dynamic, with the final segments and the duration. The next is static.

## Other attempts

With only the dynamic manifest, dash.js did not end. With only the static one, it ended, but went on requesting
predicted segments.

## Cost

One more reload.

## Test

`reload_gets_the_final_segments_before_it_turns_static`.
