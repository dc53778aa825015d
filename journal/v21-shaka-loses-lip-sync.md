# V21: Shaka loses lip sync after a restart with a late track

**Found by** a model tester of the clients. It is open.

**Symptom.** If one track starts 0.8 s late, the `timestampOffset` of the source buffers differs by 0.8 to 1.8 s from
then on.

**Cause.** Inferred: the first segments after the discontinuity start at different media times, and Shaka aligns each
track by itself.

**Attempts.** None. A declared gap gave equal offsets in one run.

**Test.** `tests/cases/run V21`, an expected failure.
