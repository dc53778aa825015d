# K27: a run passed without its publisher's record

Found by a model reviewer of the checker, who also read that the audit ignored `EXT-X-GAP`.

**Symptom.** A run that broke P3b passed once `uploads-*.jsonl.gz` was missing.

**Cause.** A run without a record is legitimate for a real encoder, so none was required.

**Fix.** With a run file, synthetic media needs its record. The audit reports an acknowledged segment that is declared a gap.

**Cost.** `publish` needs `--output-dir` for such a check.

**Tests.** `tests/cases/run K27`, `run_with_synthetic_media_fails_without_the_publishers_record`,
`acknowledged_segment_that_is_declared_a_gap_breaks_p4a`.
