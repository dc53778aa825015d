# FR10: intra refresh was never published, and nothing named the cause

**Found by** a model tester who reproduced public field reports.

**Symptom.** The video had only gaps for 49 s, with no warning.

**Cause.** The bridge took a known picture size for a key frame.

**Fix.** It classifies each frame itself, and warns after 12 s without a key frame. `--ladder` starts at a refresh. A track with
20 s of input and no output from ffmpeg is reported too.

**Test.** `run_splitter::tests::intra_refresh_is_decoded_or_reported`

**Cost.** None.
