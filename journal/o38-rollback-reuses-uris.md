# O38: a rollback to 0.1.0 reuses URIs

**Found by** a model tester of the operator's tools. It is open.

**Symptom.** After the rollback of the changelog, 18 of 18 URIs that 0.2.0 had acknowledged returned other bytes.

**Cause.** It restores three old logs into the release that cannot detect a restore.

**Attempts.** The changelog now states the loss, and says to delete the live streams first. That step is untested, and
the script does not take it.

**Test.** `tests/cases/run O38`, an expected failure.
