# G72: a deleted stream returned with the media of a run that no status had followed

**Found by** a model tester of upgrades.

**Symptom.** A stream that was deleted just after the upgrade was created again, with media from before its deletion.

| Cause | Fix |
|---|---|
| A gateway fetches no status while it publishes a backlog, so a run behind that backlog stayed unbound. This needs no upgrade. | An acknowledged upload binds each run that had begun when it was sent. |
| The encoder got a new run after the upgrade, although it had sent no section. | A run that claims a section of version 1 has the identity of that version's parts. A restart of the gateway keeps each run's identity. |
| A gateway without a stored status ignored the deletion's time. | Its first lookup discards the parts of version 1 that are older. |

Later lookups do not, because the gateway may have seen that the deleted stream had ended. Its media then belongs to the next one.

**Failed attempt.** The first lookup also discarded any run without a part after the deletion. Such a gateway cannot tell that the deleted stream had
ended before the run, and a model reviewer lost a retrying encoder's stream that way
(`outages::deletion_of_an_ended_stream_keeps_the_run_of_a_gateway_that_has_had_no_status`). That remainder belongs to G58.

**Cost.** One optional field in the spool's metadata. Parts of version 1 are discarded even if the deleted stream had ended before them.

**Tests.** `outages::deletion_discards_a_run_that_waits_behind_a_backlog` and
`outages::deletion_discards_a_run_of_version_1_on_a_gateway_that_has_had_no_status` failed before. `tests/cases/run G72`.
