# V27: a listed DASH period moves when its video arrives after its audio

**Found by** a model tester of the final code, in 3 of 3 runs of each variant. The effect on players was not measured.

**Symptom.** Audio begins 0.5 s into a period, and is uploaded first. The period's start or `presentationTimeOffset` changes when the
video arrives: at a stream's start, after a discontinuity, or where audio rejoins beside a rendition with a declared gap.

**Cause,** from the code. `manifest/src/dash/periods.rs` does not wait for the video of a run's first segment, and `is_video_pending` counts
one rendition's gap as video. The third variant came with the fix of [V23](v23-period-starts-after-key-frame.md). That fix stays, because
V23 omitted media whenever audio rejoined.

**Fix.** Every period waits until a video track has media from its first segment on, or all video tracks have reached it with gaps. Of the
video tracks, one with media supplies the start. The origins pad a silent track after three target durations, which bounds the wait.

**Test.** `period_does_not_move_when_its_video_follows_its_audio`.
