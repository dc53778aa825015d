# G46: the origins padded a spooled track in a period from before the upgrade

Found by a model tester of restore and upgrade.

**Symptom.** A track rejoined inside the spool that the previous release had left. Its first confirmed segment became a gap.

**Cause.** The upgraded gateway continued the old period, whose lease has no `explicit_gaps`.

**Fix.** It ends that period once a track has a gap or lacks a spooled segment. Ending it at once would give every
upgraded stream a discontinuity.

**Cost.** One discontinuity in such a stream.

**Tests.** `simulation::tests::track_that_rejoins_inside_a_period_of_version_1_loses_nothing`.
