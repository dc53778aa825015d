# G74: the alert for a rejected encoder fired without one

**Found by** a model tester of the operator's tools.

**Symptom.** `LivetierEncoderRejected` fired during a loss of the quorum, and for 10 minutes after one `GET` to a gateway.

**Cause.** The metric counted each stream with any recent error.

**Fix.** A gateway reports no failure for a request that only reads. Errors that an outage explains stay in its status, but do not count. An origin
does not record a 503 as a rejection. The new alert `LivetierGatewaySpooling` covers a gateway that cannot publish.

**Cost.** One optional field in a gateway's status.

**Tests.** `gateway_faults::spool_and_init_sections_survive_a_crash_without_quorum` checks the metric.
