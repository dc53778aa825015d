# TR4: `status --check` passed while no node had the operator's revocation

**Found by** a model tester who followed the runbook.

**Cause.** Nodes were compared with their majority, never with `--config`.

**Fix.** The command compares each node with its own configuration and playback keys. The dashboard still uses the majority, since its node can be the stale one.

**Test.** `nodes_that_all_lack_the_operators_rules_fail_the_check`, and the case TR4.
