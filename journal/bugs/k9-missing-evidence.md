# K9: missing evidence passed

Found by a model tester of the checker.

**Symptom.** A lost stream, a run without players, a history that matched no published track and a truncated audit file
all passed.

**Cause.** The audit exited without a record when the rewind playlist failed, and the checker judged only what was
present.

**Fix.** An unreadable rewind playlist breaks P4a. The other three are failures of the run. Taps and audits write the
gzip trailer explicitly, and a file without it counts as truncated.

**Cost.** `check` fails a directory without a fleet, or with a tap that was killed or still runs.

**Tests.** `tests/cases/run K9`, `missing_or_unmatched_history_fails_the_run`, `observations_survive_a_killed_writer`,
`missing_or_withheld_object_breaks_p4a`.
