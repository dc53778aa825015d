# V21: Shaka loses lip sync after a restart with a late track

**Found by** a model tester of the clients. It is fixed for late video, and open for late audio.

**Symptom.** If one track starts 0.8 s late, the `timestampOffset` of the source buffers differs by 0.8 to 1.8 s from
then on.

**Cause.** At a discontinuity, `HlsParser.createSegments_` removes any jump of the dates of over 1 s, for each track by
itself. The tracks are then apart by the difference of their jumps. The dates are right, and hls.js keeps the tracks together.

**Fix.** A playlist cannot equalize the jumps without a false date or duration, so the late track needs a declared gap. After a restart,
video that starts over 0.15 s after the audio takes the next number, and the audio ends its first segment there. With a delay of 0.8 s, Shaka's
offsets were then within 0.04 s in three of three runs. hls.js and dash.js played on in one run each, and dash.js reported an error.

**Failed attempts.**

- Requiring that the audio be at most 0.5 s ahead failed in 6 of 6 runs with that delay. ffmpeg's audio is 0.54 s ahead when the
  video's first fragment arrives. The limit is now half a segment.
- Giving late audio the next number made the offsets equal in one run, but that number then means another time than in the video.

**Open.** Video can be cut only at a key frame, so late audio cannot get a gap of less than a segment without losing its confirmed start.
Audio in whole segments is numbered before the video arrives, so the fix does not apply there.

**Cost.** The period starts with a gap in the video. While a standby may exist, the gateway pauses before it, as for any segment that a track lacks.

**Tests.** `breaks::video_that_starts_late_after_a_restart_leaves_the_first_segment_to_the_audio` failed before. `tests/cases/run V21`
has an expected failure for late audio.
