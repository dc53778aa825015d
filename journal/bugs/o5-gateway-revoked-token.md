# O5: a revoked token kept publishing through the gateway

Found by a model tester of the operator's tools.

**Symptom.** An encoder with long requests stayed on air.

**Cause.** The token was checked once for each request.

**Fix.** It is checked against the current configuration before each section and fragment.

**Cost.** One hash for each fragment.

**Tests.** `gateway_input::revoked_token_ends_an_open_request`.
