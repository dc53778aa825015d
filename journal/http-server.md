# A purpose-built HTTP server for the edge

## Problem

Three times a second each viewer is owed two playlists and two parts. The floor is one read, one pass
of AES-GCM and one write. `h2` and tokio-rustls copy each body at least once more, allocate per request
and per record, and keep buffers on every connection. Protocol code of our own faces the Internet, so it
had to beat the best library version by 1.25 times.

Machines A and B are those of [docs/performance.md](../docs/performance.md). Times are CPU µs per viewer
and part interval. Machine A was compiling on its other cores throughout.

## Options

| Version | Where | What it is |
|---|---|---|
| Baseline | 77e32fb | hyper and tokio-rustls with defaults; see [baseline.md](baseline.md) |
| Library | `experiments/http-library`, ran at ffcfbf9 | The `h2` crate, no task per request, a pooled coalescing writer on each side of TLS, and the same acceptor and ciphers as ours. It has no timeouts or admission. |
| Ours | `crates/transport/http` | Own HTTP/2, HPACK and TLS record framing |

| Measure | Library | Ours | Ratio |
|---|---|---|---|
| `steady`, B, µs near capacity | 218 to 261 (10 trials) | 104 to 119 (9 trials) | 2.1 |
| `steady`, B, viewers per core for 8 s | 1,314 | 2,288 | 1.7 |
| `steady`, B, viewers per core for 60 s | 806 | 2,288 and 1,976 | 2.5 to 2.8 |
| `thin`, A, µs at 1,500 viewers per core, one trial each | 104 | 30 | 3.5 |
| KiB per viewer in that trial | 59 | 5.3 | 11 |

The library's 60 s figure is low because the confirmation lowers the load in growing steps; at 980 it
missed the stall gate by 0.3 points. Ours is the default.

## Encrypting without a copy

rustls copies plaintext into a new record before it encrypts. Its kernel-TLS interface hands over the
keys and keeps the key schedule, and aws-lc-rs can seal two inputs out of place. So a record is a slice
of the shared part followed by the *next* DATA frame's header, and no payload is copied.

After a partial write, the records that the kernel did not begin are dropped and their sequence numbers
are reused. That is safe because their ciphertext never left the process, and it lets a slow reader hold
references. To bound the wasted encryption, each connection learns how much its socket accepts.

The wrong guess was that the copy mattered. It is worth about 4% in the server and nothing in the
roofline loop; see [fan-out-tuning.md](fan-out-tuning.md). The gain over the library is mostly per
request, as `thin` shows.

## Smaller decisions, not measured by themselves

- Response heads first used no dynamic table, so that one encoding served every connection. That cost about
  200 bytes per response, 0.5% of `steady`. 6523986 added the table.
- The HPACK decoder stores names as an enum and only the values that the edge uses. The Huffman decoder
  yields two symbols per lookup. With a token and CMCD on every request (`match`, B) it is 2.2% of busy
  time, so skipping the query's decoding was not built.
- An acceptor thread instead of SO_REUSEPORT: exact balance, and a second process on the same port gets
  an error. It used 2% of two cores at 800 joins a second.
- Floods are limited by one credit counter, which time and responses refill. A fixed limit on resets
  would disconnect players that switch rendition often.

## Handshakes

A profile of joins showed P-384 arithmetic, which nothing had asked for. rcgen generates P-384 keys by
default, and rustls ranks P-384 above X25519 whatever the provider's order, so a client without the
hybrid group got a HelloRetryRequest. Leaf keys are now P-256 and the server does not offer P-384. The
fleet caused a retry too, by listing the hybrid group without a share. The three fixes were not timed
separately.

## Checks

Each fuzz target ran for 8 minutes without a finding: `http_session` 3 million inputs in two runs,
`hpack` 1.1 million, `tls_handshake` 7.5 million, `edge_request` 141 million, `cmaf` 22 million and
`playlist` 6.2 million. Records after the handshake have tests but no fuzz target. h2spec was not run.

A review against RFC 8446 found that no alert answered a close_notify or an invalid record. The test
for that fix found another bug: records that arrived together with the client's Finished and FIN were
discarded.
