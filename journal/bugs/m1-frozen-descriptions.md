# M1, M4: descriptions were frozen at the first segment, or absent

Found by a model auditor of real encoders.

**Symptom.** A slate fixed `BANDWIDTH`, a late track was refused for good, and a restart kept the old resolution.
Languages, roles, captions and the video range were missing. An aborted run set a part target of 22 ms.

**Cause.** The definition was derived once, and only from the initialization section and the first segment.

**Fix.** Before each segment's upload, the writer compares the track's description with its measurements and replaces it
if needed. A late track is added at its first key frame, unless a second encoder is present. The gateway reads the
encoder's MPD, `colr`, `kind` and SEI messages. A run without a complete segment gets durations of at least 2 s and
0.342 s.

**Cost.** A correction delays one part by one commit.

**Tests.** `description::tests`, `ffmpeg::descriptions_follow_the_encoders_manifest_and_media`,
`gateway_input::track_that_starts_after_the_stream_is_added`.
