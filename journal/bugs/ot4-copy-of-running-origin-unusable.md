# OT4: a file-by-file copy of a running origin was unusable

Found by a model tester of the operator's tools. A snapshot was written between the listing of `log/` and the copy of
`snapshot.v3`, which so named a page file that the backup lacked.

## Cause

Only the latest snapshot was kept, under one name, and its pages are in other files.

## Fix

Each snapshot gets a second name that is never replaced, and the last 16 are kept with their page files. A start falls back
to the newest complete one. They are dropped when the disk has no room for the next snapshot, and when the branch changes,
since they may be of an abandoned history.

## Other attempts

Keeping new pages inside the snapshot until their file is some minutes old would need no second names, but needs a clock and
rewrites those pages with each snapshot.

## Cost

Up to 15 further snapshots on disk, without their shared pages. A copy that takes longer than 16 snapshots is still unusable,
and [OT2](ot2-unreadable-logs-form-new-cluster.md) then reports it. A copy can still lack parts that a compaction moves
meanwhile.

## Test

`copy_of_the_listed_files_has_a_snapshot_although_later_ones_were_written`.
