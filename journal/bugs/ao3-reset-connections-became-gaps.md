# AO3: reset connections became gaps in an archive

A model tester of the operator's tools reset the link of `livetier archive` every second for 12 s. With three healthy origins, 3 or 4 of 12 segments were recorded as lost, and no rerun asked for them.

**Cause.** The fix of [UO2](uo2-archive-after-lost-part.md) took six cut bodies in a row for a lost part, because an origin had no other way to report one. For the same reason it needed an answer from all three origins,
so with a lost segment and one origin down it waited for 30 minutes, even after a forced recovery had left that origin out.

**Fix.** Before the head of a segment, an origin asks its peers for each part that it lacks. It answers 410 if neither has the part, and 503 if one does not answer. Only 410 makes a gap.
A resumed command asks once more for each of its gaps, since a restore may have returned the bytes.

**Cost.** An origin that is being refilled fetches such parts twice. Origins of 0.3.0 never send 410, so a lost part makes the command wait, as it did in that release. It also waits for a part whose only copy may be on a stopped origin.

**Tests.** `cut_bodies_are_no_loss`, `reported_loss_needs_no_answer_from_the_other_origins`, `lost_segment_is_copied_once_an_origin_has_it_again`,
`segment_is_reported_as_lost_only_if_every_origin_lacks_it` and `archive_takes_reset_connections_for_lost_parts.py`.
