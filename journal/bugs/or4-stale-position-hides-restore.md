# OR4: a stale position file hid a restore

Found by a model tester of the origins. The origins ran for a while under another spelling of `--config`, and backups of that
time were restored under the first. No incarnation began, and 12 of 12 new parts got the `Location` of an earlier one.

## Cause

The file's name was a hash of the path as it was typed. One origin so had several files, of which one advanced, and any later
backup reached the others. The same holds for a disk that has run with another `/dev/shm` or user.

## Fix

The name is a hash of the canonical path, and `data_dir` has a link with that hash and a random identifier, which the
position file has too. A start moves the newest position from the linked file to its own. A position with another identifier
can still show a loss, but proves nothing and does not override the evidence of a copy.

## Other attempts

Naming the file by node and cluster identity was rejected: an empty disk has no identity, and its position is the evidence of
a loss, and two copies of one backup on a machine would share a file. In the first version a disk without a link counted as
another disk. The simulation with I/O errors then failed, apparently because one failed write of the link turned the next
restart into a reboot. Such a disk now counts as continued, as in release 0.3.0, and a link that cannot be written is
removed.

## Cost

One small file, and one fsync at a start that changes it. A copy that was made while the origin was stopped still equals its
position, even if the disk has run on another machine since.

## Test

`position_that_was_left_behind_hides_no_restore` and `restore_under_an_earlier_spelling_of_the_path_is_detected`.
