# C14: a deleted stream was on air again within seconds

Found by a model auditor of the cluster.

**Symptom.** A takedown did not hold while the encoder ran.

**Cause.** The gateway created any stream that did not exist.

**Fix.** Encoder runs that were bound to the deleted stream are refused; see g15-deleted-media-in-new-stream.md. The
origins' tombstone tells a deletion from a stream that `recover` lost, which is created again.

**Cost.** After a deletion the encoder must restart.

**Tests.** `simulation::tests::deleted_stream_stays_deleted_until_its_encoder_restarts`,
`gateway_faults::deleted_stream_is_created_again_only_by_a_restarted_encoder`.
