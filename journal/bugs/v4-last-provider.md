# V4: viewers of the last provider died with their edge

Found by a model tester of players. Its other edge was healthy.

## Cause

Without a usable standby, the steering URL named the active edge, and the playlist named no other edge of that provider.

## Fix

The viewer polls the spare edge of `v5-dead-steering-host.md`.

## Cost

Such a viewer holds two connections instead of one.

## Test

`viewer_of_the_last_provider_polls_its_spare_edge`.
