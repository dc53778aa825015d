# UO5: an ended stream listed a last subtitle segment that did not exist

Found by a model tester of the operator's tools.

**Symptom.** After about one end in twelve, the DASH manifest of the edge and of a "complete" archive named a last subtitle segment
that got 404. Cues in that segment were never published.

**Cause.** A text track waits until the video fills half a part, and follows audio only once the video can no longer begin the segment.
Both waits also applied to the stream's last command. DASH lists text up to the end of the leading track, because a live text track trails.

**Fix.** Under version 4, the last command waits for neither. The manifest of an ended stream lists no text beyond the track's end,
which covers streams that ended under version 3.

**Cost.** None.

**Tests.** `subtitles::end_completes_the_text_of_the_last_segment` has the short segment and the one with only audio.
`subtitles::manifest_of_an_ended_stream_lists_only_text_segments_that_exist` has both versions. Both failed before.
