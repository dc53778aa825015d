# G31 and G35: the gateway dated a period from its own memory

Found by a model tester of real encoders.

**Symptom.** A re-created stream inherited the deleted stream's dates, 60 s in the future. After a gateway restart,
a period began before the previous one.

**Cause.** The end of the published media was a field of the forwarder, which outlived the stream but not the
process.

**Fix.** It comes from the stream's status.

**Cost.** None.

**Tests.** `gateway_faults::new_stream_has_neither_the_segment_duration_nor_the_dates_of_the_deleted_one`.
