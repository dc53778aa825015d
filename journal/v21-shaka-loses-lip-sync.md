# V21: Shaka loses lip sync after a restart with a late track

**Found by** a model tester of the clients. It is open.

**Symptom.** If one track starts 0.8 s late, the `timestampOffset` of the source buffers differs by 0.8 to 1.8 s from
then on.

**Cause.** At a discontinuity, `HlsParser.createSegments_` removes any jump of the dates of over 1 s, for each track by
itself. The tracks are then apart by the difference of their jumps. The dates are right, and hls.js keeps the tracks together.

**Attempts.** A playlist cannot equalize the jumps without a false date or duration, so the late track needs a declared gap.

- In `Cursor::resume`, any track that started over 0.15 s late took the next number. The offsets were equal for late video
  and for late audio (one run each).
- The same for only a session's first video track passed the gateway's tests, and gave equal offsets for delays of 0.3 and
  0.8 s. hls.js played through the gap. Shaka froze for 4.1 s and skipped 3.6 s in one of the two runs.

Neither was kept. They change the numbering of confirmed media, also at a stream's start and on standby gateways, which
was not tested. The second is the fix to try next.

**Test.** `tests/cases/run V21`, an expected failure.
