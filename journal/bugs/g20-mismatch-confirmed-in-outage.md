# G20: incompatible media got 200 during an outage

Found by a model tester of the gateway.

**Symptom.** It was discarded when the origins returned.

**Cause.** A mismatch with the cached status was ignored unless the origins confirmed it.

**Fix.** The request asks for a newer status, and then decides by the latest that it has.

**Cost.** If the stream was deleted unnoticed just before an outage, a changed encoder is refused until the outage ends.

**Tests.** `gateway_input::known_mismatch_gets_409_without_a_quorum`.

## Without a known definition

A model fixer showed that a gateway which has never had a status confirmed any codec. Such media cannot be published, and
refusing it would lose all that ffmpeg sends when it starts during an outage. So it is spooled as before, but the reply
is 503 `unknown_definition` until an origin has answered. Each later reply checks the run's codec. A stream that does not
exist yet takes the codecs of its oldest spooled parts, and a run with others gets 409.

**Cost.** An encoder that starts during an outage, at a gateway that does not know its stream, gets 503 instead of 200.

**Open.** The latest status can be outdated: another writer may create the stream with another codec while this gateway
is cut off. Only a 503 for all media during every outage would exclude that.

**Tests.** `gateway_input::media_is_spooled_but_not_confirmed_until_the_origins_have_described_the_stream`,
`gateway_input::codec_of_the_spooled_media_binds_a_stream_that_does_not_exist_yet`.
`outages::media_is_not_confirmed_for_a_stream_that_another_writer_creates_with_another_codec` is an expected failure.
