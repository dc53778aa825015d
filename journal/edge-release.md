# When an edge releases a new part

## Problem

Streaming a part to its waiters as it arrives gives the lowest latency, but costs each viewer a write
per chunk. Releasing it whole, with its playlists and the other tracks, costs one write per viewer.

## Measurements

The variants are in `experiments/edge-variants`, and ran at e0ccd7a on an idle 8 vCPU AMD EPYC VM,
alternately, with seeds 1 to 3.

`release-fast.toml`: 600 viewers on one edge thread, 40% without hints, fast links.

| Variant | Edge CPU, % of a core | Lag p50, ms | Lag p99, ms |
|---|---|---|---|
| default: batch tracks, stream after 100 ms | 15.8, 16.6, 15.8 | 36, 37, 36 | 90, 95, 90 |
| `no-batching` | 18.0, 16.6, 16.8 | 34, 31, 31 | 87, 85, 85 |
| `always-stream` | 17.6, 16.7, 17.9 | 31, 30, 32 | 90, 88, 96 |

`release-slow.toml`: the edge's links carry twice the ladder, and 100 of 300 viewers have a link of
twice their bitrate.

| Variant | Edge CPU, % of a core | Lag p99 of those 100, ms | D2 violations |
|---|---|---|---|
| default | 18.8, 17.3, 17.2 | 430, 430, 426 | 0 |
| `whole-parts` | 15.9, 13.9, 13.7 | 647, 672, 655 | 7, 11, 10 |
| `always-stream` | 25.7, 24.4, 24.3 | 414, 414, 422 | 0 |

## Decision

Stream only after 100 ms. Behind a slow link, whole parts add the two transfer times, which brings
slow viewers to the stall limit of about 670 ms. Always streaming gains 15 ms more for 40% more CPU.

Batching across tracks saved 0 to 12% of the CPU, less than expected. The likely reason is that a pass
over the viewers takes tens of milliseconds, so a track that is 2 ms late still meets most of them.
It costs about 4 ms at p50. So the wait scales with utilization, from 2 ms on an idle edge to 60 ms on a
saturated one, and ends as soon as every track that is due has arrived.

## The two failures, with their defences removed

**Cold-edge lag** (`cold-edge-lag.toml`: a cold edge behind 100 Mbit/s, 300 joiners in 8 s).
`segments-first` warms the short playlist's segments oldest first, and lists parts before it holds them.

| Variant | Joiners who stall, % | Parts on time, % | Join p99, s |
|---|---|---|---|
| default | 0, 0, 0 | 100, 100, 100 | 0.66, 0.68, 0.79 |
| `segments-first` | 13, 10, 17 | 72, 60, 76 | 12.1, 13.8, 13.4 |

The first version of this variant only requested the old parts from the edge's side, and passed every
gate: the relay still fetched the newest parts first. The order of the prefetch is the defence.

**Timeline drift** (`timeline-drift.toml`, one run each: provider b starts 10 s late, then a crashes).
With `local-numbering`, an edge counts segments from the first one that it saw. Provider b anchored six
segments away: 887 violations of P2b, 1,488 of P2c and 63 of P2d, and resuming took 8 s at p99. The default
had no violation and resumed in 96 ms.
