# ME12, FR13: surround audio was unplayable, or failed the run

**Found by** a model tester of subtitles, events and the bridge, and a model tester who reproduced public field reports.

**Symptom.** AC-3 5.1 became AAC with the channel configuration 0, which Chromium refuses. Eight channels of SMPTE 302M stopped
ffmpeg.

**Cause.** The encoder got the input's layout.

**Fix.** `aformat` limits it to mono, stereo and 5.1.

**Test.** `run::tests::surround_audio_gets_a_standard_channel_configuration`

**Cost.** More than six channels are mixed down.
