# UO1: a copy of a running origin lost parts from before the copy

Found by a model tester of the operator's tools. One snapshot was written after the snapshot files had been copied or listed, and before
`log.v3` was read. Of 102 segments that were acknowledged before the copy, 68 returned, and nothing reported it. Before a cluster's first snapshot,
nothing returned.

## Cause

[OT4](ot4-copy-of-running-origin-unusable.md) kept earlier snapshots, but not the log that follows each. A log that begins after the snapshot is
discarded. That fix was tested only with the files in the order of their names.

## Fix

Each log file gets a second name, with the index of its base, and the last 16 are kept. If `log.v3` begins after the snapshot, a start joins the
retained logs from the snapshot on, for as long as each contains the base of the next. So a corrupt newest snapshot also loses nothing now. Small
snapshots without pages keep their predecessors too, because their successor may have pages that the copy has not listed.

## Cost

Up to 15 further logs on disk, limited to 1% of the file system. A replacement of the log makes one link and lists the directory.

## Test

`copy_in_any_order_has_the_entries_from_before_its_listing` and `earlier_logs_supply_the_entries_of_erased_snapshots_up_to_a_gap`.
