# G32: `end` discarded the backlog of an outage

Found by a model tester of real encoders.

**Symptom.** The operator ended the stream 1 s after a 20 s outage, and 6 or 7 of 13 confirmed segments were
discarded.

**Cause.** The origins knew nothing of the spool.

**Fix.** The origin asks the gateways for their status, and waits while a backlog shrinks. This comes from an
earlier fix that was never released. That one also refused while the writing gateway did not answer, unless the
request had `force`. That is left out: an origin may be unable to reach a gateway beside an encoder at all, and
`end` would never succeed.

**Cost.** `end` takes as long as the backlog, or 2 s if a gateway hangs. The spool of an unreachable gateway is
still discarded.

**Tests.** `gateway_faults::end_request_waits_for_the_backlog_of_an_outage`.
