# G49: a starting standby turns a trailing track into gaps

**Found by** a model tester of the fix of G3, which caused it. It is open.

**Symptom.** The audio trails by 5 s when a second encoder starts. The standby takes over, and 4 s of audio are lost.

**Cause.** Read: `has_skipped_track` in `standby.rs` counts a track that trails, although it advances.

**Untried.** Do not count a track that has advanced within the takeover's timeout.

**Test.** `tests/cases/run G49`, an expected failure.
