# G15: spooled media of a deleted stream opened the next one

Found by a model tester of the gateway.

**Symptom.** A gateway stopped with a spool, the stream was deleted, and the next event began with the old media.

**Cause.** Parts did not name their stream's epoch.

**Fix.** An encoder run is bound to the epoch in the first status that was requested after the run began. The
binding is in the spool's metadata and in each part's header. A deletion discards the bound runs.

Rejected: giving each part the cached epoch. An encoder that restarts after a deletion, while the gateway is cut
off, would lose its media. So a run that began in an outage is unbound, and is published in whichever stream exists
afterwards.

**Cost.** Version 2 of the spool.

**Tests.** `simulation::tests::new_stream_gets_the_new_run_but_no_spooled_part_of_a_deleted_one`.
