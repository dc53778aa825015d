# An edge closed its held requests without a response when it exited

Found by a model tester of the cluster. 4 to 5 of 8 viewers got no status after SIGTERM.

## Cause

Nothing refused them.

## Fix

A closing edge counts as stale for 200 ms before it closes its listeners.

## Other attempts

Refusing them together with GOAWAY still left the tester's HTTP/2 client without a status.

## Cost

An exit takes 200 ms longer.

## Test

`shutdown_ends_the_edge_despite_a_held_request`.
