# PL3, OP14: an expired playback token was accepted

**Found by** a failure of `cdn.spec.ts`, and explained by a model tester of players: 200 for up to 43 ms after the expiry, and for 1 s through Varnish.

**Cause.** The edge compared the expiry with a clock that a 50 ms timer refreshed, and let a cache keep the last check for 1 s.

**Fix.** Each check reads the clock. A check is cacheable only for as long as it ends a whole second before the token, because nginx
keeps a response to the end of a second.

**Tests.** `token_is_refused_from_the_start_of_its_expiry_second`, `cached_check_ends_before_its_token`, and the cases PL3 and OP14.
