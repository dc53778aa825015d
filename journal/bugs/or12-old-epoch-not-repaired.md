# OR12: parts that only an old epoch had were not repaired

Found by a model tester of the origins. After a new epoch each origin in turn got an empty disk, and 6 of 34 old URLs got
503.

## Cause

Repair skipped superseded epochs, although their parts outlived those of the successor.

## Fix

Since [OR5](or5-new-epoch-doubles-disk-need.md) they do not. Repair covers them anyway, for a cluster that still has the
rules of version 3.

## Cost

A scan after a new epoch looks up each shared part twice.

## Test

That of OR5, which checks that the old epochs have no parts of their own.
