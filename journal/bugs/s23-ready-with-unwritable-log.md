# S23: an origin that could not write its log stayed ready

**Found by** a model tester of the origins. Stopping another origin then stopped ingest.

**Cause.** Readiness ignored the log, and a read barrier uses no disk.

**Fix.** An origin is not ready after a failed write of the log, or during one that has taken 5 s.

**Cost.** None.

**Test.** `follower_that_cannot_write_its_log_is_not_ready`.
