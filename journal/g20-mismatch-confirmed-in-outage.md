# G20: incompatible media got 200 during an outage

Found by a model tester of the gateway.

**Symptom.** It was discarded when the origins returned.

**Cause.** A mismatch with the cached status was ignored unless the origins confirmed it.

**Fix.** The request asks for a newer status, and then decides by the latest that it has.

**Cost.** If the stream was deleted unnoticed just before an outage, a changed encoder is refused until the outage ends.

**Tests.** `gateway_input::known_mismatch_gets_409_without_a_quorum`.
