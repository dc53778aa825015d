# G61: `end` discarded whole segments of a running encoder

**Found by** a model tester of the gateway.

**Symptom.** `end` just after an outage lost two confirmed segments.

**Cause.** It took up to four pending parts of each track for those in flight. Here each part was a segment.

**Fix.** It also waits for each part that arrived before the request.

**Cost.** One optional field in a gateway's status. Media that arrives after the request can still be discarded.

**Tests.** `tests/cases/run G61`.
