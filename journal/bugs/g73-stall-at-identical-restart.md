# G73: a stall at the start of an identical restart discarded confirmed segments

**Found by** a model tester of the gateway.

**Symptom.** The new run's segments got 200 as repetitions of the previous run's, for as long as that run had lasted.

**Cause.** The stall made the new run's clock late. Its next request then seemed too early for it, and had the bytes of the previous run.

**Fix.** The fix of G67 covers a request that waits for under one segment. Beyond that, a run whose latest fragment equals one of the run
that it replaced gets every later fragment of both, since it would send those bytes itself.

**Cost.** None.

**Tests.** `requests::stall_at_the_start_of_an_identical_restart_loses_nothing` failed before. `tests/cases/run G73`.
