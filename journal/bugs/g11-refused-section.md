# G11: a refused section stopped the running track

Found by a model tester of the gateway.

**Symptom.** After one section with another codec, the running encoder's fragments got 409.

**Cause.** The section replaced the track's before it was checked.

**Fix.** A run keeps its own section. A section that does not fit the stream, or that arrives in the middle of a
segment, is never given to the running encoder.

**Cost.** None.

**Tests.** `requests::section_without_media_does_not_replace_that_of_the_running_encoder`.
