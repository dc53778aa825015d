# G16: an intact segment after a break was dropped

Found by a model tester of the gateway.

**Symptom.** After a changed section or a late fragment, the next segment got 200 and became a gap.

**Cause.** A break began a period at the first segment that no track had begun, and the track's media before that was
dropped.

**Fix.** The track continues at once in the current period, and the discontinuity follows at the next free segment.
Numbering can no longer fail. A new period for that track alone was rejected, because players would get seconds of audio
without video, and then the reverse.

**Cost.** A changed section can precede its discontinuity by up to two segments.

**Tests.** `requests::changed_section_with_continuous_timestamps_costs_no_segment`,
`breaks::hole_in_one_track_costs_no_other_media`.
