# R18: a delta skipped segments that the viewer had never seen

Found by a model tester of shields, edges and manifests. After a batch of 16 s, `EXT-X-SKIP` covered the very segment
that the held reload named.

## Cause

All viewers shared one delta, which always kept 6 target durations.

## Fix

`EXT-X-SKIP` ends no later than the viewer's position, which `c3-returning-viewers.md` describes.

## Cost

Such a delta is rendered for each request.

## Test

`reload_that_names_an_old_segment_gets_every_segment_from_there`.
