# G41: a new stream's video started with a gap

Found by a model reviewer of the gateway.

**Symptom.** With one fragment per frame and B-frames, the first 2 s were segment 0 in audio and 1 in video.

**Cause.** The audio starts 21 ms before the video. The midpoint of its first fragment preceded the first boundary, so it
got segment -1, which then lasted until the encoder's next `styp` box.

**Fix.** Media before a session's first boundary joins the first segment if that has room. Otherwise it is cut at that
boundary.

**Cost.** None.

**Test.** `grid::audio_that_starts_just_before_the_video_shares_its_first_segment`.
