# R48: a plain delta skips an unlisted segment after a refused reload (open)

**Found by** a model tester of the final code, in 3 of 3 runs. 0.1.0 has it too.

**Symptom.** An edge refuses a reload at the start of an outage, and over 12 s of backlog follow within 6 s. The viewer's next
`_HLS_skip=YES` reload skips a segment that its last playlist did not list as complete.

**Cause,** from the code. `edge/src/worker/downloads.rs` decides `may_be_refused` when a reload arrives. One that arrives before the edge
is stale replaces `reloaded_msn`, waits for the read barrier, and then gets 503.

**Fix to try.** Record `reloaded_msn` when the response is sent. It has not been tried.

**Test.** `tests/cases/run R48`, an expected failure.
