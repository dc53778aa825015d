# K17: false violations

Found by a model tester of the checker.

**Symptom.** A lost reply, a re-created stream, byte ranges of one initialization file and two media playlists in one
directory were reported as wrong bytes.

**Cause.** The audit built segments from acknowledged parts only, and the other objects shared a key.

**Fix.** The audit uses the checker's valid bodies. A record with two streams of one name is refused. Keys include the
byte range and the media playlist's name.

A publisher that got SIGKILL left no record of its uploads in flight, so it now records each part before sending it.
A part without a recorded outcome is uncertain.

**Cost.** The publisher's record has version 2, with one more line for each part.

**Tests.** `tests/cases/run K17`, the checker's `record` tests, `audit_accepts_a_segment_that_ends_with_an_unanswered_upload`,
`media_playlists_of_one_directory_are_distinct`.
