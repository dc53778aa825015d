# AC2 and AC4: hls.js never began a clip or an archive

**Found by** a model tester of the clients, with the documented ffmpeg command and no fault.

| Bug | Trigger | Cause | Fix |
|---|---|---|---|
| AC2 | The audio begins over 1 s after the video. | `EXT-X-START` named the first video, where Chromium seeks for ever. | It names the first audio, if that belongs to the same run and is over 0.9 s late. |
| AC4 | `ffmpeg -ss 0.3 -c copy` puts the first key frame at -0.3 s. | The gateway kept that presentation time, and browsers discard such a frame with its GOP. | Video before time 0 is presented at its delayed decode time, which is 0 and a few ticks. |

**Wrong guess.** AC2's first fix wrote the video's offset into all playlists. An audio playlist lacks the time before its first sample, so hls.js began
a segment too late there, and went back. In one of six such runs it never started. Each playlist now has the offset in its own time.

**Cost.** Players begin after the picture that has no sound, as Shaka and dash.js did. The tag changes once if a start-over is opened before that audio exists.

**Tests.** `clip_whose_audio_begins_late_starts_with_that_audio`, `video_before_time_0_is_presented_at_time_0`, and the cases.
