# Admission control at a shield

## Problem

A shield must start or refuse each request within 1.5 s, never refuse a live one, and keep 80% of its
capacity, whether CPU, disk or link is short. An operator should not have to state the capacity.

A write to a socket says nothing about a slow link, because kernel and network buffers accept it. So a
request counts as in service until an HTTP/2 ping that follows its last byte returns. One ping serves all
requests of a connection that ended before it.

## The window

`crates/relay/tests/admission.rs` puts the real logic in front of a processor-sharing bottleneck: 200
seeds, 5 to 500 MB/s, round trips of 0 to 160 ms, half load and then five times the capacity.

| Rule | Result |
|---|---|
| Multiply the window by the square root of target delay over measured delay | Oscillated. Small requests finish first, so the first samples after a step look good. Seed 4 went from 128 MB to 0.4 MB in 1.2 s (20 MB is right) and refused 89 joins. |
| The same with a floor of rate times target | Seed 10: goodput 0.79, window between 0.7 and 21.5 MB |
| Window = highest recent drain rate × (60 ms + 1.6 round trips) | It cannot grow far past the capacity. But completions come in bursts: backlog up to 383 ms. |
| Smooth the rate while saturated | Goodput at least 0.89. But it refused during the ramp-up at half load on fast 160 ms paths. |
| Also grow by the ratio of target to delay | No early refusal, but the overshoot refused up to 165 joins. |
| Grow by its square root, reserve half a window for joins, 1.35 round trips | Chosen. Goodput at least 0.87, no join refused, backlog at most 213 ms. |

## Bursts are not overloads

The first version refused on arrival whenever the queue exceeded the measured rate. After an eviction
wave, that rate came from a mostly idle interval, and a lightly loaded shield refused 33 requests after
40 ms. Refusal on arrival now needs a queue that has lasted 2 s (1 s still
caught the surge after a goal), and idle or paused time is not measured.

A small initial window protects a slow link: with 2 MB the worst response took 1,451 ms, and with 1.2 MB
and a 100 ms shorter queue, 1,069 ms. But 160 ms from the origins it ramps up slowly:

| A miss starts its origin fetch | `goal`, seek p99 | `shield-overload-cpu` |
|---|---|---|
| After admission | 1,147, 524 and 573 ms | Passed (one run) |
| On arrival, while under 24 MiB wait | 315, 260 and 373 ms | One of three failed: live parts 2 s late |
| On arrival, while there is no overload and the queue is under one round trip at 1 Gbit/s | Chosen; see `docs/resilience-shield.md` | |

## The edge's side

`shield-overload`, whose two links carry 80 Mbit/s, first gave 56.9 Mbit/s of goodput.

- Wrong guess: the edge's hedge at 600 ms cancelled requests that the shield admitted just before its
  700 ms limit. A limit of 400 ms gave 55.4 Mbit/s. The limit stayed, because it leaves time to try a
  second shield within the viewer's 1 s.
- The taps showed up to 9,000 refusals a second on the capped links. An edge now sends no rewind to a
  shield for 100 ms after a refusal. With the burst rule, that gave 60.8 Mbit/s, on a quieter machine.
- The remainder was the scenario: its scanners took 2 s of the measured 12 s to start.

Obeying the whole `Retry-After` of 1 s was not tried, since the shield's queue holds only 400 ms.

In one of three runs of `shield-overload-disk`, two live requests got 503. The likely cause is that their
parts had left memory and their reads waited behind rewinds, so live reads now have their own threads.

## A larger window for bursts (rejected)

Seed 6112 of `experiments/dense-faults/random-dense.toml` adds 148 ms to a busy edge's round trip. Its
connection is never idle, so the shield reads that as a queue and refuses a few rewinds. The attempted fix
allowed 300 ms of the drain rate until a queue became an overload.

| Window during a burst | Seed 6112 | `shield-overload`: longest response, goodput |
|---|---|---|
| 300 ms of the rate (commit 512be86) | Passes | 1,990 ms, 57 Mbit/s |
| The same, at most 1.9 MB (`experiments/relay-variants/burst-window.patch`, at 9d421bf) | Passes | 1,822 ms, 62 Mbit/s |
| No larger | Fails: 3 refusals | 1,155 ms, 72 Mbit/s |

A refused rewind can be retried and a queued one cannot, so the window stays small. The fix needs a round
trip that excludes the queue, for example from draining a connection briefly, as BBR does.

The larger window also queued disk reads past their 2 s timeout, and each timeout became a second origin
fetch (213 in one run). A timeout now counts as a miss only if no read at all has ended meanwhile.
