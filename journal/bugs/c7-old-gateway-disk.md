# C7: a gateway with an old disk published media again

Found by a model auditor of the cluster.

**Symptom.** 8 s of media appeared twice.

**Cause.** The mapping from the spool to the timeline was only on the gateway's disk. Any other lease of the same
gateway began a new period with whatever the spool held.

**Fix.** The writer's name holds the period and its first segment, so the status shows which loaded parts are
published. Period numbers start from the clock, so an old disk does not reuse one. Both ideas come from an earlier
fix that was never released.

**Cost.** Writer names have another form. A `current.period` file of version 1 is still honoured.

**Tests.** `simulation::tests::old_disk_repeats_no_media`.
