# ME1: after a pause of over 10 s, an SRT track stayed that far out of sync

**Found by** a model tester of subtitles, events and the bridge.

**Symptom.** Audio that paused for 14 s ended 14 s before the video.

**Cause.** ffmpeg took the pause for a discontinuity, and closed it.

**Fix.** `-dts_delta_threshold` is just under the wrap of MPEG-TS, and the bridge corrects real jumps itself
([FR2](fr2-timestamp-steps.md)). ffmpeg would fill a pause of hours with silence in memory, so audio that returns after 60 s
starts a run.

**Test.** `run::tests::track_keeps_its_time_after_a_long_pause`

**Cost.** The silence for a pause of over 6 s comes too late, and is only recorded.
