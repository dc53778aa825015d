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

## What remains

Audio dropouts of up to 0.11 s still accumulate in a browser. Collecting them into one hole needs state across requests, which two gateways of one run
would not share, and filling them needs silent frames for each codec. ffmpeg's `-af aresample=async=1` fills them.

After a pause of over 2 s, video still resumes at a key frame. No segment can hold such a frame, and a player resets its decoder at a gap.
