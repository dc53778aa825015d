# OR1: `livetier recover` left out an origin that was running

Found by a model tester of the origins. One origin lagged, one had an empty disk, and the intact third was still opening a
slow disk. `recover --accept-data-loss` exited with 0, and 12 of 24 acknowledged parts were gone. In a variant the third
origin was cut off from its peers, and answered the command.

## Cause

The command ignored a status without a replication state, which a starting origin gives. With three answers it looked only
for `awaiting_peers`, although an origin reports `majority_lost` with one peer's report too. The origin itself did not know
whom the operator could reach.

## Fix

The command fails while an origin answers on its admin or ingest listener without a state. It names the origins that answered
in `Livetier-Running-Origins`, and the replica forces a recovery only while it has a report from each of them. Otherwise the
request gets 409 after 2 s.

## Other attempts

A query parameter was the first plan, but release 0.3.0 refuses unknown ones, so the new command could not have recovered a
half-upgraded cluster. An origin of that release ignores the header, and so still has the variant.

## Cost

The operator must wait for a starting origin, or stop it.

## Test

`recovery_is_refused_while_an_origin_opens_its_disk` and `forced_recovery_leaves_out_no_origin_that_the_operator_reaches`.
