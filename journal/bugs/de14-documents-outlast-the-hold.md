# DE14: documents were held beyond the longest hold during an election

**Found by** a model tester of delivery, with a target duration of 1 s: 503 after 4.7 s, against a limit of 3.5 s.

**Cause.** A document that waited for its read barrier had only the stale timeout, which an election extends to 5 s. So had a request for an unknown track of a known stream.

**Fix.** Both get 503 `hold_timeout` after three target durations.

**Test.** `election_holds_no_request_beyond_three_target_durations`, and the case DE14, which now gets its answers after 3.0 s.
