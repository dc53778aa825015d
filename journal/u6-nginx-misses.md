# U6: most live requests missed in nginx

Found by a model tester. The documentation said that a stock cache needs no rules.

## Cause

nginx does not collapse concurrent misses. With `proxy_cache_lock` it does, but it cannot remember that a response is
uncacheable, and releases one waiting request every 500 ms.

## Fix

None in the edge: only a cacheable response avoids that queue, and a shared cache must store neither a plain reload nor
protected media. `docs/players.md` now states what nginx does.

## Cost

None.

## Test

`nginx_cache_lock_serializes_requests.py`, which still fails.

`X-Accel-Expires` would release the queue, but makes nginx serve protected media after its token has expired or its key
is removed. That trades a delay under a setting that the documents advise against for wrong access, so it was rejected.
