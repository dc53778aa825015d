# V23: a DASH period began after its key frame

**Found by** a model tester of the core, as a lead: the manifest omits segments when a track rejoins or starts late.

**Symptom.** An audio track began 1.3 s into a segment. That segment of every other track then started before its period, and
the previous period did not list it. In Chromium, dash.js lost it only if the audio was the only one, and Shaka did not.

**Cause.** A period took its start from the run that began it. An audio run can begin anywhere in a segment.

**Fix.** `Stream::align_audio_runs` gives an audio run the start of the video segment with its first number. That is in the
timeline, because the period must keep its start after the segment has expired.

With only that, an absence of 3.3 s left a hole of under 2 s between the periods. dash.js waited through it and then through the
rest, and froze for 6.5 s instead of 4.3 s. The outage now counts up to the audio's return, and the freeze was 3.5 s (one run each).

A model tester of the fix found that a listed period moved when its video arrived over a segment after the audio. A period inside a
discontinuity is now listed only when a video track has reached its first segment. The manifest also applies the
video's date itself, because an edge renews its copy of an audio track's runs only with that track's next part.

**Not changed.** While the only track of a kind is absent, the other kind's media is outside the live periods, and the static
manifest omits audio from before the first video. Shaka refuses a period without one kind (`m2-dash-timeline.md`).

**Cost.** No format changes. Such a period waits for a trailing video. In a stream from before the fix, its start can move once, when the
log is replayed or its first segment expires. The media keeps its presentation times. 0.1.0 had no such periods.

**Test.** `period_of_audio_that_rejoins_inside_a_segment_starts_with_the_video`, `outage_of_the_only_audio_lasts_until_it_rejoins`,
`period_of_rejoined_audio_is_listed_only_with_its_final_start` and `tests/cases/run V23`.
