# R35: an added video track moves DASH times back

**Found by** a model tester of the core. It is open.

**Symptom.** Without `decode_time_us`, a track that is added after segments have expired moves segment 25 from 50 s to
26 s in all tracks.

**Cause.** Read: `record_period_start` in `timeline/src/track.rs` counts from the first gap of the new track, and not
from the discontinuity.

**Attempts.** None.

**Test.** `tests/cases/run R35`, an expected failure.
