# FR2, ME21, FR8: a step of the timestamps froze the stream or inserted a gap

**Found by** a model tester who reproduced public field reports, and a model tester of subtitles, events and the bridge.

**Symptom.** After a reset within RTMP, each frame lasted one tick until the old maximum. A step back of 8 s over SRT became 8 s
of silence.

**Cause.** ffmpeg corrects no step in FLV, and applied one in MPEG-TS once for each track.

**Fix.** `Clock` gives each track an offset. A track that jumps takes another track's offset, or its own previous one, if that
continues it. Tracks that jump together thus keep their exact synchronization, and a single outlier is undone. If offsets still
differ 2 s later, a new run starts at a key frame, with the sender's timestamps. A new run at every step was the first plan, but
loses the video up to the next key frame, and puts a trailing track's last old frames into the new run.

**Test.** `run_splitter::tests::jump_of_the_clock_loses_no_frame_and_keeps_the_synchronization`,
`single_wrong_timestamp_is_replaced`, `jump_of_one_track_starts_a_run_with_the_new_timestamps`

**Cost.** A step back of up to 0.5 s is still left to ffmpeg, and one forward of up to 2 s is a hole.
