# G58: a deleted stream's spool opened its successor

**Found by** a model tester of the gateway.

**Symptom.** An encoder restarted during an outage, and the stream was deleted while the gateway was down. The next stream began with 8 s of that run.

**Cause.** A run that no status has followed may have begun before or after the deletion. The gateway assumed after.

**Fix.** The origins record the time of a deletion. The gateway discards each run that had stopped by then, both by
the deletion's age and by its absolute time. The sequencer's own clock was rejected: it stops without a quorum, so a run
that began in an outage after the deletion would seem older than that.

**Cost.** The log has a new command, `RecordDeletionTime`, and the snapshot an optional last section. Older data opens unchanged.
An origin's clock that is ahead can discard a run that began and stopped within that error after a missed deletion.

**Failed attempt.** The first version discarded each run with one part older than the deletion, by age alone. A model tester
lost a running encoder's stream to a clock error of 20 s. It also counted the age from the start of the status request,
so a request that waited for a link hid the deletion. The age now counts from the reply.

**Open.** A run that began while its gateway was cut off, and continues through the deletion, opens a new stream
(`outages::deletion_discards_a_run_that_began_and_continues_in_a_partition`). So does a stopped run on a gateway that has never had the stream's status.
Discarding that one lost media, as G72 records. Both need a deletion to record more: whether the stream had ended, and a lower bound on its time
from the sequencer's clock. That changes the snapshot, and has not been tried.

**Tests.** `outages::deletion_discards_a_run_that_began_in_an_outage_before_it` failed before.
`state::tests::snapshot_opens_with_and_without_deletion_times`, `tests/cases/run G58`.
