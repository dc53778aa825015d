# RX2: a gateway's backlog starved a newer live stream

A model tester who reviewed the fix of [SC5](sc5-overload-stops-running-streams.md) cut a gateway with 150 to 240 thin streams off from the origins for 30 to 50 s.
When it returned, the uploads of a newer stream, which had never been interrupted, took 1.4 to 3.2 s, and some got 503. Before that fix they took at most 0.7 s.

## Cause

Waiting uploads started strictly by their stream's age. That rule assumed that a stream takes only what real time requires. A sender with a backlog
sends its next request as soon as the last returns, so the older streams took every slot until their spools were empty. A refusal of one of them
also refused all newer streams for a second, and their bodies could take the memory that a newer stream must leave free.

## Fix

Live uploads and backlogs have separate queues, refusals and memory reserves. While live uploads wait, older backlogs get a quarter of the slots, so
a stream that has fallen behind cannot be starved by newer ones either. An upload is a backlog in either case:

- Its stream has left real time by over a target duration plus 1 s, in the replicated timeline. That covers direct writers, and is known before the body is read.
- It is an append with a part that has been at its gateway for 2 s. That covers a standby, whose backlog the timeline does not show.

| Option that was not built | Why not |
|---|---|
| A waiter of 100 ms overtakes | In a lasting overload every newer upload is that old, which is the order of arrival that SC5 removed. |
| A token bucket for each stream | After an outage all buckets are full, and a standby's backlog would use up the tokens of the live encoder. |
| The client declares a backlog | Other writers would not. |

With 240 streams and 50 s, the watched stream's longest upload fell from 4.5 s with 11 refusals to 0.77 s with none. Those are single runs on 4 saturated vCPUs, and the second
includes the fix of [AR2](ar2-slow-disks-collapse-upload-limit.md). It took 0.87 s there before the outage.

## Test

`backlog_of_a_gateway_delays_no_later_live_upload`, the tests of `ingest/scheduler.rs` and `ingest/seniority.rs`, and
`backlog_of_older_streams_starves_live_stream.py`.
