# G50: a requested retry was taken for a restart

**Found by** a model tester of the fix of G20, which caused it.

**Symptom.** An encoder repeated its section and its segment after each 503 `unknown_definition`. One track published a
segment twice, and the tracks stayed 5 segments apart.

**Cause.** Two rules inferred a restart from the repeated section. Each retry waits 2.5 s, so the next segment looked like
that of a run whose start was lost. With concurrent retries, more media was repeated than a reconnection explains.

**Fix.** A fragment's receipt records that its reply asked for a retry, and a run records its latest repetition. After either, a
restart needs other evidence: a new start time in the MPD, a deletion, or another track's restart (`segmenter/reconnection.rs`).

**Cost.** An encoder without an MPD that restarts on identical bytes, within 15 s of a 503 or 507 for its first segments, has
those segments published once.

**Tests.** `requests::retries_that_a_reply_asked_for_are_no_restart` and
`requests::run_continues_after_a_slow_reconnection_that_repeats_its_first_segment` failed before. `tests/cases/run G50`.
