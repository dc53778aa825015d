# U6: caches in front of an edge, and protected streams

Found by a model tester: most live requests missed in nginx. With `proxy_cache_lock` it collapses them, but it cannot remember that a
response is uncacheable, and released 12 requests for a protected part one every 500 ms. A later trial measured 597 requests at the edge
for 100 viewers of a free stream through Varnish, and 18,410 for a protected one.

Both have one cause: a protected stream's responses could not be stored, because a shared cache would serve them without a token.

## Options

| Option | Result |
|---|---|
| `X-Accel-Expires` on protected responses | Releases nginx's queue, but serves media after its token has expired. Rejected. |
| The cache verifies the signature | No request for each viewer. But Debian's Varnish and nginx have no HMAC without further modules, the CDN could create tokens, and it would need the revocations too. Not built. |
| **The cache asks the edge, and stores the answer for 30 s** | Stock Varnish (a restart) and nginx (`auth_request`). It costs one request for each viewer and 30 s, where a direct viewer sends 360. A revocation takes up to 30 s. |

The cache presents a token of the scope `cache`, so creation, listing, revocation and the hash in the configuration already existed.
The edge builds each response head once for all viewers. So the changed lifetime is a rewrite of that head, which the server memoizes, and which CORS
credentials use too. A request without either pays for one empty option.

## Measurements

`bench/cdn`, three runs: 100 viewers for 15 s, a development build on 3 shared vCPUs. Requests at the edge:

| Cache | Free | Protected | Lag p50, p99 in ms |
|---|---|---|---|
| None | 19,470, 19,472, 19,488 | 19,160, 18,940, 18,943 | 2 to 3, 8 to 20 |
| Varnish | 596, 598, 598 | 692, 692, 692 | 6 to 7, 32 to 45 |
| nginx | 635, 791, 758 | 937, 884, 850 | 244 to 256, 496 to 500 |

The protected stream adds about one check for each of the 100 tokens.

The first version of the script did not protect its stream: it edited a line that the configuration omits while it has the default. Its figures
looked right, because the caches check a token for a free stream too. The script now requires a 403 first, and the table is from that version.

nginx's lag is its lock's fixed 500 ms poll, which no setting shortens: a shorter `proxy_cache_lock_timeout` sends the waiting requests to the edge.
Plain reloads bypass the cache, so they never take the lock. Segments are cached without the lock, because nginx gives a waiting request
nothing until the response is complete, which would add a segment's duration for DASH viewers.

nginx's key has only the parsed `_HLS_` parameters, so it forwards only those. With the original query, a viewer could repeat `_HLS_msn`: nginx reads
the first and the edge the last, which would store an old playlist under a new key.

## Test

`nginx_cache_lock_serializes_requests.py` now runs the shipped configuration: the slowest of 12 responses takes 0.5 s. `web/tests/cdn.spec.ts` checks access.
