# G54: `publish` kept the addresses of replaced origins

**Found by** a model tester of the operator's tools.

**Symptom.** After two replacements and the loss of the third origin, the stream froze beside a healthy quorum.

**Cause.** `publish` read its configuration once.

**Fix.** It reads its files once a second, and rebuilds its client if the addresses, the authorities or the token have changed.

**Cost.** None measured.

**Tests.** `tests/cases/run G54`.
