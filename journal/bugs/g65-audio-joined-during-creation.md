# G65: a new stream lost audio that arrived during its creation

**Found by** a model tester of the gateway.

**Symptom.** An encoder resumed after a stall in its first segment. The origins refused an audio segment of 3.7 s that had got 200.

**Cause.** The segmenter learnt the target duration only from the status after the creation.

**Fix.** It gets the durations under the lock that derives them.

**Cost.** They also apply if the creation fails.

**Tests.** `tests/cases/run G65`. `requests::durations_of_a_stream_that_is_being_created_limit_its_segments` covers the segmenter's part.
