# A delayed request took effect after the next encoder's discontinuity

Found by a model tester of the ingest API.

**Symptom.** The previous encoder's part was listed with its successor's initialization section, and its discontinuity
took the lease back, although both had `Livetier-Revision`.

**Cause.** Parts were compared with no earlier write, and any `request_id` skipped the comparison.

**Fix.** A request that states a revision before the latest discontinuity is stale. The rule has its own kind of log
entry, so stored entries replay unchanged.

Requests without the header [now get 428](c1-delayed-requests.md#the-ending-the-client-must-say).

**Test.** `preconditions::request_of_the_previous_writer_does_not_cross_a_discontinuity`.
