# K12: wrong statuses passed P2d

Found by a model tester of the checker.

**Symptom.** 404 or HTML for `master.m3u8`, 400 for the next part and 404 for rewinds passed.

**Cause.** The fleet left them to the checker, which had no rule for the first and, inside `fleet`, no record for the
others.

**Fix.** The fleet reports those that contradict another response. The checker judges a 404 for a published stream.
Without a record, a remaining status leaves P2d not checked.

**Cost.** None.

**Tests.** `tests/cases/run K12`, `multivariant_playlist_may_be_missing_only_for_an_unpublished_stream`,
`status_400_for_the_next_part_breaks_p2d`, `other_content_for_a_multivariant_playlist_breaks_p2d`.
