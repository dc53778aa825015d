# UO4: a running encoder deleted a stream that had just been restored

Found by a model tester of the operator's tools.

**Symptom.** An operator restored the origins to archive an ended stream that had been deleted. The next programme was running under the same
name. About 4 s after the start, the restored stream and its recordings were gone, and `livetier status --check` passed.

**Cause.** This was deliberate. A run that had been published proves that the earlier stream had been removed, so the origins repeated the removal.
That put the live programme back on air without the operator ([G44](g44-recovery-brings-back-earlier-stream.md)). But a restore after a disaster
and a restore to undo a deletion give the origins the same state and the same requests.

**Fix.** Version 4 never deletes on a gateway's request, and a new gateway does not ask version 3 to. The run is recorded, its encoder gets 200,
and the gateway fails `status --check` with the remedy. The recording is kept for a window, so it outlasts the restored stream, whose expiry also publishes it.

**Rejected.** Another name for the restored stream would take it out of `edge.protected_streams`. Continuing that stream with the new run
would push its start out of the window at once.

**Cost.** After such a restore, the live programme is off air until the operator deletes the restored stream. The case of G44 for an ended stream
now has that step, and also requires the restored media and the report.

**Tests.** `operators::only_version_3_deletes_an_ended_stream_that_a_recovery_brought_back` and
`deletions::published_run_is_recorded_and_reported_while_a_restored_stream_has_its_name` failed before.
