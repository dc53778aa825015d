# G10: a retry after 507 got 200 without being stored

Found by a model tester of the gateway.

**Symptom.** The repeated segments were lost at the next restart.

**Cause.** A repetition was confirmed because its hash was known.

**Fix.** A repetition gets the receipt of the original, and its request waits until those parts are durable, which
writes them again.

**Cost.** None.

**Tests.** `gateway_input::repeated_request_gets_200_only_once_its_parts_are_stored`.
