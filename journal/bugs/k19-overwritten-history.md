# K19: a second fleet erased the first one's history

Found by a model tester of the checker.

**Symptom.** Violations vanished when two fleets shared an output directory.

**Cause.** The file name depended only on the shard.

**Fix.** Each run takes an unused name.

**Cost.** A repeated run needs a new directory, as it does for the publisher.

**Tests.** `tests/cases/run K19`,
`second_history_of_a_shard_does_not_replace_the_first`.
