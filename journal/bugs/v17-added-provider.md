# Viewers could not be steered to a provider that was added later

Found by a model tester of the operator's tools. They stayed on a drained edge.

## Cause

Providers that the viewer's playlist lacked were dropped.

## Fix

Such a provider becomes a clone of one of the viewer's pathways.

## Cost

None.

## Test

`provider_that_was_added_later_becomes_a_clone`.
