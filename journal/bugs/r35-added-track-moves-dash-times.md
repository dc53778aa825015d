# R35: an added video track moved DASH times back

**Found by** a model tester of the core.

**Symptom.** Without `decode_time_us`, a track that was added after segments had expired moved segment 25 from 50 s to
26 s in all tracks.

**Cause.** `record_period_start` in `timeline/src/track.rs` counted from the first gap of the new track, and not
from the discontinuity.

**Fix.** If a track's first run begins after its discontinuity, `Stream::apply_track_change` infers its decode time from
the earliest retained run of another track.

**Cost.** No format changes. A snapshot that already has the wrong time keeps it.

**Test.** `track_added_after_expiry_preserves_media_times_without_decode_times`, and `tests/cases/run R35`.
