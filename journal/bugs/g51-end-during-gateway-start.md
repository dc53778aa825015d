# G51: `end` discarded the spool of a starting gateway

**Found by** a model fixer who read the code, and by a model tester.

**Symptom.** A script repeated `end` while a gateway was down. It got 200 about 35 ms after that gateway's start, and 30 s of confirmed media were lost.

**Cause.** The admin listener answers before the spool is loaded, with a status that lists no stream.

**Fix.** A gateway that is not ready counts as one that does not answer, for `end` and for the other gateways.

**Cost.** None.

**Tests.** `gateway_spools::end_is_refused_while_a_gateway_loads_its_spool`, `tests/cases/run G51`.
