# G57: a deleted stream returned with its late track

**Found by** a model tester of the gateway.

**Symptom.** After `DELETE`, the gateway created the stream again with the one track that had started late.

**Cause.** Only a status fetch bound a run to the stream, and a track that joins a running period causes none.

**Fix.** An acknowledged part binds its run too.

**Cost.** None.

**Tests.** `outages::deletion_excludes_a_track_that_joined_a_running_period` failed before. `tests/cases/run G57`.
