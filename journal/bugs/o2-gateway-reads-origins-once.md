# O2 and O27: the gateway kept the origins that it started with

Found by a model tester of the operator's tools.

**Symptom.** After two origins were replaced, or got public certificates, the stream froze at a later restart. A
rotated ingest token also caused one 401 and an alert.

**Cause.** The client was built once, and the token was read again only after a 401.

**Fix.** Each reload of the configuration rebuilds the client and reads the token. A failure is retried every
second.

**Cost.** New connections to the origins after each reload.

**Tests.** `gateway_faults::running_gateway_uses_changed_addresses_of_the_origins`.
