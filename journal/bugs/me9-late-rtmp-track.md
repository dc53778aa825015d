# ME9: an RTMP track that began over 2 s late was lost, or the sender refused

**Found by** a model tester of subtitles, events and the bridge.

**Symptom.** Late MP3 was never published, without a warning. Late video disconnected the sender.

**Cause.** ffprobe chose the tracks once, from the first 2 s.

**Fix.** `RunSplitter` holds the first frames until each declared track has begun, for up to 2 s, or 12 s for video that awaits a
key frame. ffmpeg gets only the tracks that have frames. A later track starts a new run at a key frame.

**Test.** `run_splitter::tests::audio_that_begins_late_or_returns_after_minutes_starts_a_run`,
`video_that_begins_late_starts_a_run`

**Cost.** Late audio is dropped up to 0.5 s before the next key frame. Keeping it would begin the new run without a picture.
