# R36: an edge refused the `dvr.m3u8` of an idle stream until its next part

Found by a model tester of edges. The edge had started between the unlisting and the expiry of the stream's segments.

## Cause

Its listing was empty and lacked history. `needs_rebuild` returned false for any empty listing.

## Fix

A change of the missing history also rebuilds an empty listing.

## Cost

None.

## Test

`cold_listing_of_unlisted_segments_is_rebuilt_when_its_history_arrives`.
