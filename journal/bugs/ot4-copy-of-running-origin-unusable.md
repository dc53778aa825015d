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
and [OT2](ot2-unreadable-logs-form-new-cluster.md) then reports it.

## Test

`copy_of_the_listed_files_has_a_snapshot_although_later_ones_were_written`.

## The parts

A model fixer then showed the remainder on real processes (`backup_lacks_compacted_parts.py`): all 10 segments of a stream were
missing from all three backups. A compaction had moved them to a file that the copy had not listed, and deleted the listed one.

An origin now rewrites a sparse file under its own name, so a copy gets either version, and both have the live parts. The copy can
pair the index file of one version with the data file of the other. So an index counts only if its last entry ends the data file and matches
the header there, and otherwise the file is scanned.

| Option that was not built | Why not |
|---|---|
| Keep the old file for an hour | A deletion would free no space for that long, and a slower copy would still fail. |
| Punch holes instead of compacting | Parts smaller than two blocks would free nothing. |

Sparse files no longer merge, so an origin has up to one file for each 64 MiB that it has written within its longest window. A
start reads one more header for each file. Without room for the rewritten file, parts still move in batches of 4 MiB.

The tests are `copy_of_the_listed_files_has_all_live_parts_whenever_a_compaction_runs` and
`reads_during_compactions_find_every_live_part`.
