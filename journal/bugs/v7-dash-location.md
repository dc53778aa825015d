# V7: no DASH reload succeeded after the provider in use had failed

Found by a model tester of players. dash.js played on from the other provider, but never learned of the next period.

## Cause

The manifest had one `Location`.

## Fix

It has one for each pathway. Their parameters are in the path, because dash.js drops the query when it follows a clone.

## Cost

One line for each pathway.

## Test

`steered_manifest_has_a_location_for_each_pathway_in_the_order_of_the_schema`.
