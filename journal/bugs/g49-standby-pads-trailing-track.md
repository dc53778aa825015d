# G49: a starting standby turned a trailing track into gaps

**Found by** a model tester of the fix of G3, which caused it.

**Symptom.** The audio trailed by 5 s when a second encoder started. The standby took over, and 4 s of audio were lost.

**Cause.** A writer without a standby lets its tracks diverge. `standby.rs` took each track that was more than one
segment behind for a skipped one, even if it advanced.

**Fix.** A trailing track counts as skipped only once it has stopped: for a target duration and the takeover delay, or
while the stream advanced by more than a segment. A track without a part in the current period counts at once.

**Failed attempts.** With the timeout alone, seed 116 of the random simulation lost a segment, also when the timeout ran
concurrently with that of `incomplete_since_us`. A writer with a backlog can skip several segments within any timeout,
hence the condition on media time. Without the rule for a track that has no part, seeds 10043, 10746 and 16466 lost
media. With it, the seeds 10,000 to 19,999 have the same ten failures as after the fix of G3.

A standby that starts before the trailing track's first part is published can still take over, as it did in 1 of 18 simulated
timings. That track's segments then get 409, so no confirmed media is lost
(`redundancy::standby_that_starts_before_the_first_part_of_a_trailing_track_loses_nothing`).

**Cost.** A standby that starts just after a track has stopped, before its first gap, takes over up to 2.7 s later with
the default settings.

**Tests.** `simulation::tests::starting_standby_does_not_replace_a_writer_whose_trailing_track_advances` failed before.
`tests/cases/run G49`.
