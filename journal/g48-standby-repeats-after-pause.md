# G48: a standby repeats media after an encoder's pause

**Found by** a model tester of the fix of G3, which caused it. It is open.

**Symptom.** An encoder pauses for 6 s, and a standby starts later. At its takeover, viewers get the last 6 s twice.

**Cause.** Read: `record_advance` in `standby.rs` takes a steady delay between synchronized clocks for a backlog. Here
only the writer's dates are late.

**Untried.** Count the delay only while the writer reports pending parts.

**Test.** `tests/cases/run G48`, an expected failure.
