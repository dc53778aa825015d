# K27: a run passed without its publisher's record

Found by a model reviewer of the checker, who also read that the audit ignored `EXT-X-GAP`.

**Symptom.** A run that broke P3b passed once `uploads-*.jsonl.gz` was missing.

**Cause.** A run without a record is legitimate for a real encoder, so none was required.

**Fix.** A run file that lists nodes requires the record. The audit reports an acknowledged segment that is declared a gap.

**Failed attempt.** Requiring it only for synthetic media. The history shows that only once parts were due, so the script
still failed on a busy machine.

**Cost.** `publish` needs `--output-dir` for such a check. A real encoder's stream can be checked only without a run file.

**Tests.** `tests/cases/run K27`, `run_file_requires_the_publishers_record`,
`acknowledged_segment_that_is_declared_a_gap_breaks_p4a`.
