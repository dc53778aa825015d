# G55: media for an ended stream got 200 in an outage, and was discarded

**Found by** a model tester of the operator's tools.

**Symptom.** An encoder started during an outage, on the name of an ended rehearsal. Its first 10 s were lost.

**Cause.** The idle gateway had a status from before the end. The next status discarded all parts.

**Fix.** The end discards only the runs that are bound to the stream. The others wait for its deletion, and `status` says so.

**Cost.** A run that began in an outage just before a forced end waits too, and opens a new stream after the deletion or expiry.

**Tests.** `outages::run_that_began_in_an_outage_after_the_end_is_published_after_the_deletion` failed before. `tests/cases/run G55`.
