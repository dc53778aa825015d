# G63: the later of two gateways skipped the start of a new stream

**Found by** a model tester of the gateway.

**Symptom.** Two encoders uploaded whole segments and started 3 s apart. The stream began with the second.

**Cause.** A stream's creator begins without a pause. A gateway counted as the creator after an attempt that had sent no
request, because its spool did not show the definition yet.

**Fix.** That attempt fails.

**Cost.** None.

**Tests.** `tests/cases/run G63`.
