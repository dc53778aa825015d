# OR6: one request of 9 MB stopped all ingest

Found by a model tester of the origins. After one `POST .../sources/text`, no part of any stream was acknowledged, and all
origins stayed ready.

## Cause

The limit for cues was checked when the entry was applied. The entry exceeded the frame limit of the peers' codec, so the
leader repeated it for ever. Readiness depended on reads, which need no commit.

## Fix

Every proposal is measured before it is sent, and gets 400 above 6 MiB. The limit derives from the constant that the codec
uses, and the leader drops a larger payload too. An origin that has applied no entry for 5 s is not ready, and `status` says
so.

## Other attempts

A leader that resigns while nothing commits was not built: with slow disks on all three, leaders would take turns for ever.

## Cost

With two failing disks, the third origin now reports unready too.

## Test

`request_that_fits_no_log_message_is_refused_and_stops_no_stream` and `leader_whose_log_cannot_commit_is_not_ready`.
