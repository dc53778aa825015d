# A changed provider URL never reached present viewers

Found by a model tester of players. Their pathway kept the old address.

## Cause

The host of a provider's address always had the provider's name.

## Fix

Its name includes a hash of the URL, so a new URL becomes a clone.

## Cost

None.

## Test

`changed_provider_url_becomes_a_clone`.
