# K21: a shard that stopped early passed

Found by a model tester of the checker.

**Symptom.** One of two shards got SIGTERM after 3 of 12 s, and `check` passed.

**Cause.** The history had only the actual end.

**Fix.** It records the interruption, which fails a sharded run. Stopping a single fleet stays a valid way to end it.

**Cost.** One more column in the history.

**Tests.** `tests/cases/run K21`, `missing_or_unmatched_history_fails_the_run`.
