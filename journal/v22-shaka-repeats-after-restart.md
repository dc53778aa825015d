# V22: Shaka repeats or skips media after an encoder restart

**Found by** a model tester of the clients. It is open.

**Symptom.** In 7 of 11 restarts, Shaka showed 0.3 s twice or skipped 1.7 s.

**Cause.** Inferred: `predict_last` in `segmenter/numbering.rs` does not close the first two segments of a run with
their last part. Shaka takes the hinted part for one of the open segment, and loads it again.

**Attempts.** None.

**Test.** `tests/cases/run V22`, an expected failure.
