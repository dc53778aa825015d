# ME13, FR9: a new resolution or aspect ratio was published with the old one

**Found by** a model tester of subtitles, events and the bridge, and a model tester who reproduced public field reports.

**Symptom.** 640x360 frames had a section of 160x90. With `--ladder`, 4:3 stayed stretched to 16:9.

**Cause.** One ffmpeg served the whole connection, and fixes its output at the first frame.

**Fix.** The sequence parameter sets, or MPEG-2's size, aspect ratio and frame rate, are part of a track's identity, and a change
starts a run. For H.264 in RTMP, parameter sets inside a frame replace the sequence header, as a relay sends them. Picture
parameter sets do not count, because some encoders change them in every GOP.
For HEVC, see [RW4](rw4-hevc-picture-parameter-sets.md).

**Test.** `ts::tests::size_and_aspect_ratio_are_part_of_the_track`,
`run_splitter::tests::changed_format_starts_a_run_at_a_key_frame`

**Cost.** A discontinuity at each change, also one of a harmless field.
