# G40: a new stream lacked a track whose media was confirmed

Found by a model reviewer of the gateway.

**Symptom.** After a gateway restart in the first segment, the stream had no audio, and a confirmed audio segment was
discarded. After an encoder restart there, a model tester saw the default durations replace the encoder's.

**Cause.** The definition came only from the oldest spooled period. And only a request could add a track, so the
forwarder discarded any spooled track that the stream lacked.

**Fix.** Each track is sampled across its periods, and its first complete segment sets the duration. After each status,
the writer adds the spooled tracks that the stream lacks, which also covers a concurrent creation, and a track
that a forced recovery has lost (G45).

**Cost.** After a restart in the first segment, the creation waits for a complete one, for up to 10 s.

**Tests.** `gateway_input::track_that_starts_in_the_second_period_is_in_the_definition`,
`gateway_input::spooled_track_is_added_to_a_stream_that_was_created_without_it`.
