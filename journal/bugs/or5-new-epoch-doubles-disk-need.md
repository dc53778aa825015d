# OR5: a new epoch doubled the need for disk space

Found by a model tester of the origins. On disks of the documented size, every upload got 507 from 35 s after a new epoch of
a 60 s window.

## Cause

A superseded epoch counts as ended, so it kept its whole window for one more, while its successor filled a second.

## Fix

By the rules of version 4, a segment of a superseded epoch expires when the same segment has expired in the name's current
epoch. The two share those bytes.

## Cost

An old media URL works until its media leaves the window, and no longer for a whole window after the new epoch.

## Test

`segments_of_superseded_epochs_expire_with_those_of_the_current_one`.
