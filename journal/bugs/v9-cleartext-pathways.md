# V9: viewers behind a TLS proxy were sent to a loopback address

Found by a model tester of players. The other pathway was `http://edge-2.localhost`.

## Cause

A request on the cleartext listener was taken to come from a viewer without TLS.

## Fix

All pathways use TLS if any provider's address does. A loopback listener is never offered beside a public one.

## Other attempts

`X-Forwarded-Proto` was not used, because a stock cache does not send it.

## Cost

A cleartext viewer of such a cluster needs TLS on every pathway.

## Test

`cleartext_listener_is_not_offered_to_the_viewers_of_a_proxy`.
