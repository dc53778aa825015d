# A weight of 0 left half of the viewers on their provider

Found by a model tester of the operator's tools. The other provider had no edge in their region.

## Cause

A remote provider's share was set to 0, which tied with the operator's 0.

## Fix

It keeps its share if no local provider has one.

## Cost

None.

## Test

`remote_provider_gets_viewers_only_if_no_local_one_has_a_share`.
