# G32: `end` discarded the backlog of an outage

Found by a model tester of real encoders.

**Symptom.** The operator ended the stream 1 s after a 20 s outage, and 6 or 7 of 13 confirmed segments were
discarded.

**Cause.** The origins knew nothing of the spool.

**Fix.** The origin asks the gateways for their status, and waits while a backlog shrinks. This comes from an
earlier fix that was never released.

The first version ignored a gateway that did not answer, and so still discarded its spool. If a gateway writes the
stream, `end` now gets 503 until every gateway answers. A standby counts too, because it can hold media that follows
the writer's. No origin can tell a lost gateway from one that is cut off, so the operator decides with `force=true`.

Two model testers then showed that a gateway can have a spool without a period, or with one that 0.1.0 began. Now only
a stream to which another program has published within three target durations ends without an answer from every gateway.
That exception keeps `publish --end` working beside a stopped gateway, whose media that program has covered.

**Cost.** `end` takes as long as the backlog. It needs `force=true` while a gateway is stopped, and always if the
origins cannot reach a gateway's admin listener.

**Tests.** `gateway_faults::end_request_waits_for_the_backlog_of_an_outage`,
`gateway_faults::end_request_is_refused_while_a_gateway_does_not_answer`,
`gateway_spools::end_of_a_stream_without_a_writer_needs_every_gateway`.
