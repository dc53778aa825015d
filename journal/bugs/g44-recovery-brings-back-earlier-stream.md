# G44: a recovery that brought back an earlier stream discarded the spool

Found by a model tester of restore and upgrade.

**Symptom.** The origins were restored from a backup in which the stream's name belonged to a rehearsal. The gateway
discarded its confirmed spool, and refused the running encoder as if the stream had been deleted.

**Cause.** Only an unknown name counted as a lost stream. Any other epoch, tombstone or end counted as that of the
gateway's own stream.

**Fix.** The gateway stores the revision of its latest status. A recovery moves the revision back, or forward by about
2^40. After one, only a tombstone with the gateway's own epoch is a deletion. If the earlier stream had ended, the spool
waits until the operator deletes that stream.

**Cost.** Two optional fields in the spool's metadata. It caused G52.

**Tests.** `simulation::tests::earlier_stream_that_a_recovery_brings_back_does_not_discard_the_spool`.

## An earlier stream that had ended

The running encoder got 409 until the deletion, so ffmpeg's media of that time was lost. The gateway now treats the name
as having no stream, spools everything, and reports `stalled` with the remedy
(`outages::running_encoder_is_spooled_until_an_ended_stream_from_a_recovery_is_deleted` failed before).

The wait for the operator cannot be removed. An ended playlist is final, so the gateway could continue only by deleting
a recording. That needs the admin token, and may destroy the only copy.
