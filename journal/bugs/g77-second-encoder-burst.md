# G77: a second encoder's burst displaces the running encoder (open)

**Found by** a model tester of the final code, in 12 of 12 streams. 317e374 has it too.

**Symptom.** A second encoder on the same gateway sends its first 9 s at once, which passes the first one's timestamps. Some of its
segments are published instead of the first one's, whose later segments all get the second one's initialization section.

**Cause,** from the code. `segmenter/burst.rs` gives a request that continues the current run to the new run if the burst goes on after it.
That rule is the fix of [G67](g67-restart-with-burst.md), whose failed attempts show the conflict. This variant has had no attempt.

**Test.** `tests/cases/run G77`, an expected failure.
