# K2: a void run dropped wrong statuses

Found by a model audit of the checker.

**Symptom.** A shield's 404, a 503 without Retry-After and a reset before the headers were only void.

**Cause.** One code path reported every failed request as a missed time limit.

**Fix.** An answer is wrong if no correct node on a starved machine could send it. Such a node can send a well-formed
503, but none of those three.

**Cost.** None.

**Tests.** `tests/cases/run K2`, `wrong_answer_fails_a_run_with_a_slow_fleet`.
