# G19: a late track's segments got 200 and were discarded

Found by a model tester of the gateway.

**Symptom.** One track was 10 s late. All its requests got 200, and its segments were gaps.

**Cause.** The origins had padded the track, and the spool took a discarded part for an acknowledged one.

**Fix.** The gateway closes a position in its spool before it declares a gap or a discontinuity there. A part for a
closed position gets 409, even in an outage. One function discards parts, and its reason decides the reply.

**Cost.** An encoder sees 409 where it saw 200.

**Tests.** `simulation::tests::late_track_is_refused_only_where_gaps_were_declared`,
`gateway_faults::padded_track_rejoins_while_it_trails_by_whole_segments`.
