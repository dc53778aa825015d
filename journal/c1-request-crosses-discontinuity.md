# A delayed request took effect after the next encoder's discontinuity

Found by a model tester of the ingest API.

**Symptom.** The previous encoder's part was listed with its successor's initialization section, and its discontinuity
took the lease back, although both had `Livetier-Revision`.

**Cause.** Parts were compared with no earlier write, and any `request_id` skipped the comparison.

**Fix.** A request that states a revision before the latest discontinuity is stale. The rule has its own kind of log
entry, so stored entries replay unchanged.

**Cost.** One repetition for a client that missed the discontinuity's reply. Requests without the header are not compared,
because each idle connection of an encoder would get a 503 after that encoder's own discontinuity.

**Test.** `requests::request_of_the_previous_encoder_does_not_cross_a_discontinuity`.
