# Hedging against always fetching twice

## Problem

A player needs a part about 670 ms after its publication. A silent or slow shield must cost less than
that. An edge can wait briefly and then ask another shield, or it can always ask two.

## Measurements

Both ran at commit 84a97a2, to which `experiments/relay-variants/always-fetch-twice.patch` applies. The patch holds each
live fetch at the best two shields and cancels the loser.

In the simulation (1,200 single-fault schedules), the worst delay from commit to edge, less propagation:

| Fault | Hedge | Always twice |
|---|---|---|
| A node killed, paused, silent, one-way or rate-capped | 142 to 157 ms | 39 to 50 ms |
| A shield cut off from the origins | 154 ms | 43 ms |
| Both shields of a region silent | 484 ms | 481 ms |
| Election | 189 ms | 187 ms |

With real processes: `scenarios/shield-faults.toml`, a test build on an 8 vCPU VM, alternately, seeds 1,
2 and 3.

| | Hedge | Always twice |
|---|---|---|
| Viewers who stalled | 0, 0, 0 | 0, 0, 0 |
| Lag p99, ms | 287, 242, 262 | 182, 156, 160 |
| Playlist trail, parts | 2, 1, 1 | 1, 1, 1 |
| Media from the shields, Mbit/s | 147, 149, 147 | 205, 203, 206 |
| D1 violations | 0, 0, 0 | 357, 356, 364 |

The traffic is less than doubled because a shield of each region is down for half of this run, and the
loser is cancelled.

## Decision

Hedge. Fetching twice gains about 100 ms in a fault where both designs have 400 ms to spare, and nothing
in the worst fault. It costs traffic at all times, and breaks D1.

An edge's first hedge cancels the slow fetch and resumes from its offset. So a mistaken hedge on a busy
machine transfers nothing twice. A shield does the opposite and never cancels, because P5a would count
the cancelled origin fetch.

Edges do fetch twice in one state: when failures have left their region with one shield. The next
failure would otherwise meet a remote connection in TCP slow start. That gain is calculated (1.6 MB of
key frames need about 7 round trips from idle), not measured, since the harness's links have no slow start.
