# V20: dash.js freezes on a predicted segment that becomes a gap

**Found by** a model tester of the clients. It is open.

**Symptom.** After an encoder restart that leaves one gap segment, unsteered dash.js gets 404 on every retry, and is
still frozen 40 s later. If the gap comes from a late video start, 0.1.0 played on, so that case is a regression.

**Cause.** `manifest/src/dash/forecast.rs` predicts the next numbers, and the edge answers a number that became a gap
with 404. dash.js appears to use up its retries on it.

**Attempts.** None.

**Test.** `tests/cases/run V20`, an expected failure.
