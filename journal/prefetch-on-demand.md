# Many streams on one edge

All runs were on a 32 vCPU AMD EPYC VM whose other cores were busy. µs is CPU time per viewer and part interval.

## Problem

Beside 1,000 abandoned streams of 7 tracks, a cold edge answered 503 for over 1.5 s, which breaks P3b. Every node
fetched the newest part of all 7,000 tracks and held 14,000 more fetches open, and a requested stream waited among
them. A cold shield did the same.

## Options

| Option | Outcome |
|---|---|
| Follow only the records of requested streams | Not built. One cursor proves that the whole timeline is current. Subscriptions would need a cursor per stream, and a first viewer would wait for a tail. |
| Keep prefetching everything, requested streams first | Not built. It fixes the start, but not the cost. |
| Demand per track | Not built. A change of rendition would miss, and in the benchmark nearly every track has a viewer. |
| **All records, media on demand per stream** | Chosen. An unrequested stream is treated like a prefill: listed at its commit, fetched on request. Freshness never depends on demand. |

Two details came from the failure cases:

- A standby edge has no requests, and would meet a provider's failure with an empty cache. So unrequested streams
  fill an edge's selection up to 4.
- A shield never deselects a stream. Cancelling a fetch that is held at an origin can race with its bytes, and the
  next fetch would break P5a.

## Results

| Check | Before | After |
|---|---|---|
| `audit/run --only live_beside_idle_streams` on 2 busy cores, alternately | Failed 3 of 3 | Passed 3 of 3 |
| `cold-edge.toml`, seed 1, with demand alone (`no-standby-streams.patch`) | | Passed: ready in 332 ms, join p50 145 ms |
| 50 live thin streams of which one has viewers, at 3,000 per core; that stream alone costs 23.3 µs and 5.6 KiB. One run each. | 29.1 µs, 22.4 KiB per viewer | 27.2 µs, 8.0 KiB |

## 50 streams that all have viewers

The guess was that the same fault explains why 50 streams cost nearly twice as much as one. It does not: the
least popular stream of that benchmark has 27 viewers, so all are prefetched anyway. With thin media and 3,000
viewers per core, one run each:

| Version | 50 streams, µs | One stream, µs |
|---|---|---|
| 0.1.0 | 45.3 | 25.0, 24.4 |
| Demand, merged worker inboxes, shared response heads and indexed headers | 45.2, 45.9 | 21.5 |
| Also prefetched connection state (d83e38a) | 41.3 | |
| That, with the lister on the relay's thread | 40.2 | |
| That, and the relay sleeps 4 ms before it polls | 39.7, and join p50 rose from 23 to 69 ms | |
| 7687b69 at 9,000 viewers per core; both 50-stream runs were void | 35.2, 32.1 | 23.4 |

The fourth and fifth rows are `relay-coalescing.patch`. Their gain is within the noise, so both were left out.

The profiles of the second row, in µs:

| Item | 50 streams | One stream |
|---|---|---|
| Relay: HTTP/2 client, engine, cache, checksum. No function exceeds 5% of it. | 6.8 | 0.8 |
| Lister | 1.2 | 0.3 |
| Rendering and gzip | 2.4 | 0.1 |
| `sendto` | 17.6 | 9.7 |
| The rest of the workers | 18.4 | 11.9 |

The first three rows are 160 µs for each of 1,050 parts a second, per edge and not per core. The second guess was
that audio and video leave in separate writes; a count showed 1.0 writes per viewer and interval. The same calls
are slower, probably because 50 short scans keep waking the loopback client and run on cold caches. Even a free
relay would not bring the total within 20%, so fetches were not batched. **The target is missed.**

## Round trips of a cold start

The audit later found a cold edge behind a cold shield, 80 ms from the origins, that first listed after 1.13 s. A node
opened its control connection before the other two, so handshakes took 4 round trips. It now opens all at once, unless
the upstream is silent. That saves 2 round trips in each tier, as a test on the virtual clock shows.

## Worker inboxes

Publications and fill notifications were unbounded queues. Blocking the sender would let one stalled worker delay
all, and dropping would lose a deletion. Both are states, not events, so they are merged: one entry per stream and
file, and one wake-up message.
