# G53: an operator's discontinuity dropped confirmed media

**Found by** a model reviewer.

**Symptom.** After `POST .../discontinuity` on a gateway's stream, the rest of the open segment got 200 and was not published.

**Cause.** The gateway took the request for a takeover, and the segment for one that the new writer covers.

**Fix.** The rest cannot follow a discontinuity, because it has no key frame. It now gets 409 `late`. The origin first waits
for a backlog, whose requests have had their replies.

**Cost.** A request without `writer` takes as long as the gateway's backlog.

**Tests.** `outages::rest_of_a_segment_that_an_operator_interrupts_is_refused`, `gateway_spools::discontinuity_without_a_writer_waits_for_the_backlog`.

## A gateway that is slow or cut off

It confirms parts from its spool before it learns of the request, and cannot know sooner. So the origin now answers 503 while a gateway has had input
for the stream within three target durations, or does not answer
(`gateway_spools::discontinuity_without_a_writer_is_refused_while_the_encoder_may_be_running`). An operator can therefore no longer interrupt a running
encoder without `writer`.

**Open.** An encoder that has paused for that long can resume inside the closed segment while its gateway is cut off. Refusing the request while any segment
is open would refuse it for good after an encoder's crash. `outages::operator_discontinuity_drops_no_part_of_a_gateway_that_is_cut_off` shows what
the gateway does once the request is committed.
