# OP7, OP21: the supplied caches mishandled playback tokens

**Found by** a model tester of the operator's tools.

**OP7.** Behind nginx, a token with `--networks` worked from any address after one allowed request. nginx selects a `Vary` variant by the
viewer's own headers, not by those that it sends. The browser test had passed because it forged `X-Forwarded-For`. The key of the check now has the forwarded
addresses whenever there is a token, and `cdn.spec.ts` uses a second source address.

**OP21.** Both caches strip `?token=` before they ask the edge, so its redirect to a raised limit lacked the token. Both now add it again.

**Tests.** `cdn.spec.ts`, and the cases OP7 and OP21.
