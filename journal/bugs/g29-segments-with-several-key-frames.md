# G29, G30: segments with several key frames were cut unevenly, and lost audio

Found by a model tester of encoders and players.

**Symptom.** With `-seg_duration 6 -g 60`, audio became gaps. With 3 s, segments alternated between 2 and 1 s.

**Cause.** Before the durations were known, video was cut at any key frame after 1.9 s, and audio at the encoder's
`styp`.

**Fix.** Video with `styp` boxes follows them in its first segment. The target duration also covers the longest spooled
segment of any track.

**Cost.** None.

**Tests.** `grid::marked_segments_with_several_key_frames_stay_whole`.
