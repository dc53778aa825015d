# OR9: a batch that got 428 or `stale_request` had published parts

Found by a model tester of the origins. The section was replaced inside a segment, and a batch spanned the next boundary.
Four parts were published.

## Cause

Each command's precondition was checked just before it was applied.

## Fix

By the rules of version 4, the preconditions of all parts are checked first. The request that resumes a padded track after a
conflict can no longer turn that reply into one of these.

## Other attempts

A batch that gets 409 or 400 still keeps the parts before the rejected one. That is documented, and its client continues from
the position in the reply.

## Cost

A second check for each part of a batch.

## Test

`batch_that_fails_its_precondition_commits_no_part`.
