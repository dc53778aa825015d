# OT6: deleting a stream freed nothing on a disk with no free block

Found by a model tester of the operator's tools. Another program had filled the disks. 90 s after the deletion of 96% of the
media, uploads still got 507.

## Cause

A compaction writes one batch before it can truncate its file.

## Fix

If a compaction fails for lack of blocks, the store punches holes in the file's garbage, and the next collection compacts it.
The headers stay, because a scan of a file without an index ends at the first invalid one.

## Other attempts

A spare file would also work for parts under two blocks, which leave no whole block to free, but takes space on every disk.

## Cost

None while a disk has room.

## Test

`garbage_is_freed_without_a_free_block`.
