# IN2: a ladder change with epoch timestamps stopped the stream

**Found by** a model tester of ingest.

**Symptom.** After a restart in which `stream1` changed from video to audio, neither that audio nor any later run was published.
HEVC could be published in an H.264 track, and Spanish in the English one.

**Cause.** A source on the same timeline inherits the cursors of the previous one. The mapping followed a cursor's track name
without looking at the format, and the log refused to attach a name that any cursor gave to another track.

**Fix.** A detached cursor decides the mapping only if this source has published its part. The planner continues within a
period only if every attached track keeps its meaning, and otherwise begins a new period. Under the rules of version 4, a
detached cursor only marks its track's position.

**Rejected.** Dropping the cursors at such a selection needs no new rule, but a rendition that was ahead would repeat media.

**Tests.** `ladder_changes_with_epoch_times` and `locked_standby_with_another_codec_is_refused` in the sequencer.

**Cost.** A switch between locked encoders whose names differ in meaning has a discontinuity.
