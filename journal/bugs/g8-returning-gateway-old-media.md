# G8: a replaced gateway published its spool after newer media

Found by a model tester of the gateway.

**Symptom.** A gateway crashed with a spool, and returned after its replacement had stopped. The stream went back in
time.

**Cause.** Parts counted as covered only if a poll saw the other writer advance.

**Fix.** The stream's end date shows what is covered, whether or not the writer is still active. See
g3-standby-discards-spool.md.

**Cost.** A gateway that has not watched the writer relies on synchronized clocks.

**Tests.** `simulation::tests::replaced_gateway_does_not_publish_its_spool_after_newer_media`.
