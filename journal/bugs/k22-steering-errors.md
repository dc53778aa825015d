# K22: steering responses were not judged

Found by a model tester of the checker.

**Symptom.** 500 or HTML for every steering manifest passed P2d.

**Cause.** Players treated any failure of a poll as a reason to poll again, and reported none.

**Fix.** They are judged like playlists. 401 and 403 remain valid.

**Cost.** None.

**Tests.** `tests/cases/run K22`, `error_or_other_content_for_a_steering_manifest_breaks_p2d`.
