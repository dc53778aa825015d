# OR13: an origin that returned after a recovery freed no space

Found by a model tester of the origins. An origin was paused while the others were restored and recovered. It caught up, and
then kept a deleted stream.

## Cause

Garbage collection waited for a value of the replicated clock that it had read at the start, and the new history's clock was
earlier. The pins of the abandoned history's last uploads had the same fault.

## Fix

When the replicated clock goes back, the origin reads the current state and shortens both.

## Cost

None.

## Test

`origin_that_returns_to_an_earlier_clock_frees_the_parts_of_both_histories`.
