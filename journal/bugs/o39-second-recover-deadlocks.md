# O39: `recover` reached no quorum with an origin that an earlier recovery had left out

Found by a model tester of the operator's tools.

**Symptom.** The command failed after 30 s, and the returning origin kept refusing the leader's snapshot.

**Cause.** A fenced replica accepted only a snapshot of the current generation, in which the leader could commit nothing
without that replica.

**Fix.** A snapshot of any generation after that of the replica's log suffices. It has each of the replica's entries that
the history has kept.

**Cost.** None.

**Test.** `origin_that_a_forced_recovery_left_out_can_take_part_in_the_next`.
