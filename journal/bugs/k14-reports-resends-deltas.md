# K14: distant reports, resent requests and deltas passed

Found by a model tester of the checker.

**Symptom.** A rendition report 100 segments ahead, a start after 2.5 s that included a resend, and a delta's wrong
discontinuity sequence passed.

**Cause.** Any segment without uploads counted as a gap, a resend reset the send time, and a delta took its counts from
its base.

**Fix.** A gap needs a later upload or a listing. A request is timed from its first send. The sequence is compared with
the first skipped segment.

**Cost.** None.

**Tests.** `tests/cases/run K14`, `rendition_report_may_name_a_gap_but_no_segment_beyond_the_record`,
`delta_with_another_discontinuity_sequence_breaks_p2b`.
