# V28: the DASH manifest gets 503 once all media has expired (open)

**Found by** a model tester of the final code, in a recorded history and then in 3 of 3 runs.

**Symptom.** While an encoder has been idle for longer than `window_s`, `manifest.mpd` is held for three target durations and gets 503.
The HLS playlists get 200. It ends with the next segment.

**Cause,** from the code. `manifest/src/dash/mod.rs` renders no manifest without a period, so the edge waits as it does before a
stream's first part. No fix has been tried.

**Test.** `tests/cases/run V28`, an expected failure.
