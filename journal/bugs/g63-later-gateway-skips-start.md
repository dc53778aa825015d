# G63: the later of two gateways skipped the start of a new stream

**Found by** a model tester of the gateway.

**Symptom.** Two encoders uploaded whole segments and started 3 s apart. The stream began with the second.

**Cause.** A stream's creator begins without a pause. A gateway counted as the creator after an attempt that had sent no
request, because its spool did not show the definition yet.

**Fix.** That attempt fails.

**Cost.** None.

**Tests.** `tests/cases/run G63`.

## With sources

The case failed once more, on a busy machine. A fixture that delays the first encoder's second segment by 0.75 s reproduces
that. The video of that segment creates the stream just before the audio arrives, so the run seemed to have lost its audio, and
the later run with more tracks was preferred. A run that is published from its start now yields only to one that began no later.
The test is `earlier_encoder_starts_a_stream_although_its_second_segment_is_late` in the sequencer. A first guess, that one late
track alone causes it, did not reproduce. It costs nothing.
