# The front door, and the viewer's address

A proxy's `X-Forwarded-For` was ignored, and a player that sent credentials failed CORS (N21).

| Decision | Alternative, and why not |
|---|---|
| HAProxy forwards TCP with the PROXY protocol. | As an HTTP proxy it pools connections. The edge admits, sheds and counts by connection, so it would treat many viewers as one. |
| Two lists: `proxy_protocol_peers` and `trusted_proxies`. | With one list and detection, a viewer behind a TCP forwarder could send either header itself. |
| A listed peer must send the header. | An optional header has the same flaw whenever the load balancer is misconfigured. |
| The header is peeked, and then read exactly. | Reading ahead would need a path for the surplus into both the TLS handshake and the cleartext parser. |
| `Origin`, `X-Forwarded-For` and the cache's token share one list in a request, which is parsed on demand. | Three fields would each be validated and copied for every request. |
| With listed origins, every response has `Vary: Origin`. | Otherwise a cache could store the `*` of one viewer and serve it to a page that sends credentials. |
| Revocations are in the configuration. | The replicated log would reach all edges without a distribution, but would add a record type. The configuration already carries the other tokens and `protected_streams`, and `status` compares it across nodes. |

A token with address ranges can be longer than the 128 bytes that each connection stores inline. It is boxed, so the state of an ordinary
connection grew by a pointer and the proxy's address.
