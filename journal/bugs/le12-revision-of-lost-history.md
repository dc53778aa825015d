# LE12: a revision of an abandoned history passed every precondition

Found by a model tester who followed a lead. After two restores from one backup, a delayed `DELETE` removed a stream that was
created after the second.

## Cause

A recovery added a constant to the revision, so both histories issued the same ones, and a revision above the current one was
accepted.

## Fix

By the rules of version 4, a generation starts at a random offset, and a revision above the current one is stale. Clients
send the highest revision that they have seen, so they would be refused for ever. Such a request therefore also moves the
revision above its own, at most 8 times between recoveries, and [never to another
generation](rv1-replaced-origins-pass-fence.md).

## Other attempts

Revisions from the wall clock would need no skip, but depend on that clock, and clients tell a replaced origin by the
generation in the high bits. An unlimited skip would let one client make all other requests stale.

## Cost

Each skip gives the requests in flight one 503. A client that sends a made-up high revision is refused.

## Test

`revision_of_an_abandoned_history_is_stale_and_its_client_continues` and
`invalid_revisions_make_other_requests_stale_only_a_few_times`.
