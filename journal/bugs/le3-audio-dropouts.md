# LE3 and FR7: samples that span a pause

Model testers found both with ffmpeg and real players.

| Bug | Input | Result |
|---|---|---|
| LE3 | Six audio dropouts of 0.3 s | The sound was 1.8 s ahead of the picture in hls.js. |
| FR7 | A screen capture that pauses for 1.6 s between frames | 145 of 245 frames were published. |

A muxer lengthens the sample before a pause. The reader turned that into a hole above 1 s, for both kinds. That limit was wrong for each:
a browser plays audio frames back to back unless its buffer has a hole, and it needs a key frame after a hole in video.

An audio frame now becomes a hole above 0.13 s, and a video frame above 2 s. The player skips the hole in the audio, and the measured offset is 0.01 s.
The find suggested a new period at the origins instead. That was not built, since a period without a hole would still be played back to back.

The tests are `lengthened_sample_becomes_a_hole_unless_all_are_long`, which used to expect an audio frame of 0.83 s to stay, and
`video_that_pauses_between_key_frames_is_published_whole`.

A model tester showed that the first fix cut holes into complete audio whose timestamps come in bursts (RW5). The limit stays at 1 s after a frame of under 10 ms.

## Shorter dropouts

Dropouts of up to 0.11 s still accumulated. They are now filled with silent frames, for AAC and Opus.

Two gateways of one run must produce the same samples, so the count cannot come from a sum that only one of them has. Both ends of a dropout are rounded to whole
frames from time 0 instead. Those errors cancel from one dropout to the next, so the sound stays within one frame of its timestamps without any state.

| Option | Why not |
|---|---|
| Sum the error at the origins, and begin a period | A browser plays a period without a hole back to back too, and a gap in the only audio track freezes it. |
| Make each dropout a hole | Chromium ignores a hole of up to two frames, and seeks at a longer one. |
| Fill every long frame | Timestamps from a wall clock have long and short frames although none is missing, so the sound would fall behind. A request must first show four exact durations. |
| Repeat the previous frame, for any codec | It publishes a sample twice. |

The tests are `short_audio_dropouts_are_filled_so_that_the_sound_keeps_its_time`, `complete_audio_with_jitter_gets_no_silence` and
`short_audio_dropouts_break_lip_sync.py`.

**Cost.** A frame that a source stamps late by a whole frame, and that ends its fragment, gets silence which nothing removes.

## What remains

A dropout is not filled in encrypted audio, in AC-3, E-AC-3 or FLAC, beside jitter, or between two requests if no sample spans it. With one frame in each fragment, neither is
one under a frame's duration, or among a request's first four frames. ffmpeg's `-af aresample=async=1` fills them all.

After a pause of over 2 s, video still resumes at a key frame (FR7). The frames before it would decode, but Media Source Extensions demand a key frame after a step of the
decode times, so the long frame would have to stay. No segment can hold it: the target duration would have to rise to the longest pause, for good.
