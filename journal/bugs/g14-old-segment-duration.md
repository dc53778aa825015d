# G14: a new stream was cut by the deleted stream's segment duration

Found by a model tester of the gateway.

**Symptom.** After the documented deletion, 6 s segments were cut at 2 s.

**Cause.** An idle forwarder fetched no status, so the segmenter kept the old durations.

**Fix.** Every status request passes its result to the spool and the segmenter, also the one that an initialization
section causes.

**Cost.** None.

**Tests.** `gateway_faults::new_stream_has_neither_the_segment_duration_nor_the_dates_of_the_deleted_one`.
