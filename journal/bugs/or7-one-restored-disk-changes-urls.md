# OR7: one disk with the file `restored` changed every URL

Found by a model tester of the origins. One origin was restored and marked as documented, without a reboot. Every live stream
got a new epoch.

## Cause

A position made the recovery ignore the marker, so the marker was later taken for a report after the start.

## Fix

The origin notes whether the marker exists at its start. It then treats the disk as a copy whatever the position shows, so
one marked disk changes nothing, and two or three give one new epoch. The marker's task now runs in the simulation.

## Cost

A marked origin waits for both peers.

## Test

`marker_before_the_start_renews_the_epoch_only_on_two_disks`.
