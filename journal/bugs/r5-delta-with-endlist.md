# R5: a playlist had both EXT-X-SKIP and EXT-X-ENDLIST

Found by a model tester of shields, edges and manifests. A delta reload was being held when the stream ended.

## Cause

The choice of a delta was made when the request arrived.

## Fix

It is made when the request is answered.

## Cost

None.

## Test

`delta_reload_that_is_held_at_the_end_gets_a_full_playlist`.
