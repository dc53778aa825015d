# K16: two faults did not act as written

Found by a model tester of the checker.

**Symptom.** `origins !leader` paused the leader. A restart ended a pause but not its record, which gave false
violations of P4b.

**Cause.** `!leader` was not recognized as a run-time term, and a new process was never paused.

**Fix.** A negated run-time term is refused. A process that starts during a pause is paused.

**Cost.** None.

**Tests.** `tests/cases/run K16`, `mistake_names_its_line_and_key`,
`process_that_starts_during_a_pause_is_paused`.
