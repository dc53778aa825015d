# OP8: a token for one stream moved the cluster clock

Found by a model tester of the operator's tools. One append with `sent_at_us` 300 days ahead gave another running stream a
discontinuity and dates 300 days ahead.

## Cause

Each append raises the clock, because after an outage of all origins only the gateways have the time.

## Fix

For a token that is limited to some streams, the origin lowers `sent_at_us` to its own time before it proposes.

## Other attempts

A small bound on the lead for every token was rejected: a gateway that returns after the origins have restarted with a slow
wall clock cannot follow them down.

## Cost

A gateway needs a token for all streams, which `livetier init` gives it. Such a token can still raise the clock, as it can
end any stream.

## Test

`only_a_token_for_all_streams_raises_the_cluster_clock`.
