# The history of an added track had the newest discontinuity number

Found by a model tester of the ingest API.

**Symptom.** With `from_msn` before a discontinuity, the new track's early segments had other numbers and dates than those
of the other tracks.

**Cause.** Every uploaded segment belongs to the newest period, and nothing kept a new track from starting before it.

**Fix.** A new track gets gaps at least up to the latest discontinuity.

**Cost.** Its history before that cannot be uploaded.

**Test.** `requests::history_of_an_added_track_starts_in_the_current_period`.
