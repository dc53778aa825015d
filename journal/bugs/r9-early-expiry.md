# R9: segments expired too soon after they were listed

**Found by** a model tester of the edges. With a 30 s window, a segment got 404 sooner after its removal than RFC 8216,
section 6.2.2, allows. An idle stream's segments got 404 0.2 s after a playlist had named them.

**Cause.** The retention margin ignored the length of the short playlist, and one record both unlisted and expired an
idle stream.

**Fix.** Retention is at least twice the short playlist plus three target durations. A new record unlists the segments
of an idle or ended stream before they expire. Shortening the short playlist would have needed no disk, but its span is
documented.

**Remaining.** A segment does not outlive the rewind playlist by that playlist's whole length, which would double the
storage.

**Cost.** With 2 s segments, a window under 56 s needs up to 26 s more disk, and an idle stream keeps its segments up to
34 s longer.

**Tests.** `crates/storage/sequencer/tests/commands/expiry.rs`,
`idle_stream_lists_no_segment_before_it_expires_or_after_the_stream_resumes`.
