# K10: one lost reply disabled P3b

Found by a model tester of the checker.

**Symptom.** After a publisher stopped with an upload unanswered, playlists 7 parts behind passed.

**Cause.** The live edge waited for that acknowledgement for ever.

**Fix.** Such a part takes its successor's time, and does not count in the trail.

**Cost.** None.

**Tests.** `tests/cases/run K10`, `freshness_is_judged_after_a_part_whose_reply_was_lost`.
