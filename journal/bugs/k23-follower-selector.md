# K23: `follower` could select the leader

Found by a model tester of the checker.

**Symptom.** With one follower paused, `count = 2` picked the leader.

**Cause.** The leader and a silent origin had the same rank.

**Fix.** The leader is no candidate.

**Cost.** None.

**Tests.** `tests/cases/run K23`.
