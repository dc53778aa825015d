# V21: Shaka loses lip sync after a restart with a late track

**Found by** a model tester of the clients. It is a limit of Shaka on HLS.

**Symptom.** If one track starts 0.8 s late, the `timestampOffset` of the source buffers differs by 0.8 to 1.8 s from
then on.

**Cause.** At a discontinuity, `HlsParser.createSegments_` removes any jump of the dates of over 1 s, for each track by
itself. The tracks are then apart by the difference of their jumps. The dates are right, and hls.js keeps the tracks together.

**Attempts.** A playlist cannot equalize the jumps without a false date or duration, so the late track needs a declared gap.

| Attempt in `Cursor::resume` | Result |
|---|---|
| Any track that starts over 0.15 s late takes the next number. | The offsets were equal in one run each. But late audio then has the number of another time than the video, which can be cut only at a key frame. |
| Only video does, after a restart, if the audio is at most 0.5 s ahead. | It failed in 6 of 6 runs with a delay of 0.8 s. ffmpeg's audio is 0.54 s ahead when the video's first fragment arrives. |
| The same, up to half a segment. | Shaka's offsets were within 0.04 s in 3 of 3 runs. But a model reviewer lost the first video segment in 5 of 18 streams with a standby, against 0 of 18 before. |

The last one was reverted, because lost media is worse. By the logs, the writer pauses before a segment that lacks a track, and the standby takes over.
It continues after the end of the published audio, which lies inside the first video segment. Video that starts over half a segment late has
always had such a gap, and has that loss too (G76).

`shaka-recovery.js` now [hides the jumps](tr1-shaka-freezes-after-takeovers.md), after which the offsets were within 1 ms.

**Test.** `tests/cases/run V21`, an expected failure.
