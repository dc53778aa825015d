# R4: a reload after the end had no EXT-X-ENDLIST

Found by a model tester of shields, edges and manifests. The last part of another track was still crossing a slow link.

## Cause

The read barrier is checked for each track, but the end was listed only when all tracks were complete.

## Fix

Each track's playlists end as soon as its own parts are listed.

## Cost

None.

## Test

`end_list_does_not_wait_for_the_parts_of_another_track`.
