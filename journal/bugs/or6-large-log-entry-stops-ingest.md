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

## Requests below the log's limit

A model reviewer saw nine requests of 4 to 6 MiB delay another stream's upload by 3.7 s, because they were replicated before their 400. The
origin now checks the size of the cues before it proposes. That alone would not have been enough: nine valid requests of 3.9 MB delayed an upload by 1.1 s
(`large_subtitle_requests_delay_other_streams.py cues=130`). So an origin also proposes entries of over 128 KiB one at a time. Limits that depend
on the state, such as a track's unpublished cues, are still decided by the log, and cost as much as a valid request.

The test is `large_requests_enter_the_log_one_at_a_time_and_oversized_ones_never`.
