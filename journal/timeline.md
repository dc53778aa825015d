# One timeline, and who decides it

## Problem

Two providers must never number a stream differently, and a cold edge must serve live viewers
before it has loaded two hours of history (151,200 part records for the reference stream). These
choices were made by reasoning about counter-examples, before anything ran; none was timed.

## Decisions

**Deciding and applying are separate crates.** `sequencer` turns commands into records and runs
only on origins. `timeline` applies records mechanically and runs everywhere. The alternative was
to ship the commands and run the state machine on every node. That would put writer names, pending
init sections and rejected uploads on the feed, and any change to an ingest rule would have to reach
120 edges at the same instant or fork the timeline.

**One sequence for the whole cluster.** A probe's answer is then one integer, whatever the number of
streams. A position per track would make each answer grow with the streams (350 numbers at 50
streams), 20 times a second for every edge. The cost is that a node follows the records of all
streams, about 40 bytes for each part.

**Init sections are inside records.** As stored objects they would need their own replication,
repair, fetch and cache paths, and an expiry rule that differs from the parts' rule, because an init
section is as old as the stream but must outlive every segment that names it. They are about 1 kB.
The price is two limits: 256 KiB each, and 4 MiB of distinct ones in a track's window.

**A tail and history pages.** A cold node starts from the short playlist's span. Closed segments
never change, so a history page is valid from any upstream at any sequence, and needs no snapshot
isolation.

**A replicated clock instead of wall clocks.** Options for "a clock jump deletes nothing":

| Option | Counter-example |
|---|---|
| Wall clock in each command | A leader whose clock jumps by 3 hours expires every ended stream. |
| Median of the three origins' clocks | One bad time server moves all three. |
| Media time only | An ended stream never expires, and a catch-up burst shortens the window of earlier parts. |
| Sum of monotonic intervals that the leader commits (chosen) | Time without a quorum is not counted, so data is kept longer than needed. That errs on the safe side. |

The playlist window is measured in summed durations, not dates, for the same reason: the date after
a discontinuity comes from a wall clock or from the encoder.

**Silence is counted in other tracks' activity.** The first draft padded a track with gaps 6 s after
its last part. After a 30 s loss of quorum, the first track to resume would then have caused gaps in
all the others, whose parts were waiting in the gateway's spool: acknowledged by nobody, but lost. The
second draft started the 6 s at another track's first part; a stall that began between two tracks'
parts of the same instant still tripped it. Now each commit adds at most one part interval and one tick
to the other tracks' silence. `backlog_after_a_stall_of_all_tracks_is_not_padded` holds this.

**Every command can commit twice,** because requests are hedged. Parts are naturally idempotent. A
discontinuity is not once a part has followed it, so it takes a `request_id`. A repeated creation
after a deletion would reuse an epoch, and so URIs; the epoch is therefore mixed with the sequence.

**An overlong segment is refused.** A segment whose duration rounds above the target duration makes
the playlist invalid, and the target duration cannot change. The part that would cause it gets 400
with both values.
