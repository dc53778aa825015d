# G47: a recovery left a hole without a discontinuity

Found by a model tester of restore and upgrade.

**Symptom.** `livetier recover` lost the last parts of a segment. The next segment followed 1.3 s later, without a tag.

**Cause.** Part 0 of the next segment is valid after a shorter segment too. The client repeated its stale upload with
the new revision, so the gateway fetched no status and never saw the loss.

**Fix.** An upload is bound to the revision of the gateway's latest status, and gets a conflict after a recovery. The
gateway then forgets which segments it had sent, so that a discontinuity declares the hole and the next segment is kept.

**Cost.** None.

**Tests.** `simulation::tests::recovery_at_a_segment_boundary_declares_the_lost_parts`. The simulation models the
client's conflict; only the reproduction `recover_leaves_undeclared_hole.py` runs the real one.
