# V28: the DASH manifest gets 503 once all media has expired

**Found by** a model tester of the final code, in a recorded history and then in 3 of 3 runs.

**Symptom.** While an encoder has been idle for longer than `window_s`, `manifest.mpd` is held for three target durations and gets 503.
The HLS playlists get 200. It ends with the next segment.

**Cause,** from the code. `manifest/src/dash/mod.rs` renders no manifest without a period, so the edge waits as it does before a
stream's first part.

**Fix.** The manifest has the last period without adaptation sets, because their initialization sections have expired too. Its version no longer
falls with the last segment, which had held reloads for ever. No player was run through such an idle time.

**Test.** `idle_stream_keeps_its_period_and_its_version_when_all_media_has_expired`.
