# Admission control at a shield

## Problem

A shield must start or refuse each request within 1.5 s, never refuse a live one, and keep 80% of its
capacity, whether CPU, disk or link is short. An operator should not have to state the capacity.

Nor may it refuse anything without an overload. The first design measured delay, and broke that rule. The
second measures nothing. Its windows remain, but [rewinds by segment](rewinds-by-segment.md) replaced its order of service and its refusals on arrival.

# Second design: back-pressure

## How we knew

Seeds 6112, 9007, 9008 and 9013 of `random-dense` refused rewinds after a rise in delay. On real machines,
distant shields refused after a cold start. The first design had one window for a request's whole life, which
is mostly waiting: for the origin, and for a ping. From one duration it had to guess how much was a queue.

## Options

| Option | Outcome |
|---|---|
| A round trip without the shield's own queue, as in BBR | Not built. It learns of a longer path only after draining the connection, and requests have 750 ms. It does nothing for a cold start. |
| Grow the window until the throughput stops growing | Not built. From 1.2 MB, a burst of 14 MB needs four doublings of 320 ms each. A larger start broke the 1.5 s (below). |
| Start every response at once and pace the rest | Not built. A started response can no longer be refused, so it only moves the queue. Its useful half is the short first frame. |
| A fixed window for each resource, held only while the request occupies it | Chosen |

The first design assumed that a write to a socket says nothing about the link. With `TCP_NOTSENT_LOWAT` that
is wrong: the socket blocks once 128 KiB are unsent, and TCP already finds the window of each path. `wire/src/flush.rs`
detects the poll in which HTTP/2 has written everything. A paused edge blocks only its own connection.

What we gave up: the first design also kept the queue inside the network below 60 ms. Now that is left to TCP's
congestion control, and live connections get their fair share of a saturated link, not precedence.

## Results

`crates/roles/shield/tests/scripted/load.rs` runs a real shield and real HTTP/2 over modelled paths, on a virtual
clock. The first design is commit 827a1f8.

| Case | First design | Second |
|---|---|---|
| The origin's round trip rises by 320 ms | 370 of 900 refused | 0; longest wait 328 ms |
| 300 ms of jitter towards the edge | 743 of 900 | 0; 298 ms |
| The path to the edge pauses for 600 ms | 722 of 900 | 0; 764 ms |
| A burst at a cold shield, 160 ms on both sides | 283 of 360 | 0; 496 ms |
| A burst in slow start, 160 ms from the origin | 83 of 96 | 0; 968 ms (2 refused without the 512-byte first frame) |
| Five times a link of 32 Mbit/s to the edge | Longest wait 1,775 ms | 902 ms; goodput 1.00 |
| Five times such a link from an origin at 160 ms | Goodput 0.22; a body paused for 3 s | 0.89; 457 ms |

With `shield-overload-cpu` as it was at 827a1f8 (one run each), rewinds got 81 Mbit/s from the first design and
268 from the second; live lag p99 was 125 and 172 ms. So the first design had used a third of the capacity, which
nobody had measured.

## What failed on the way

**The link from the origins.** An origin sends all responses in turn, so many open fetches are all slow.

| Rule (cumulative) | Goodput at 4 ms, 160 ms |
|---|---|
| Each fetch counts as one frame | 0.64, not reached |
| It counts in full from its first byte on | 0.90, 0.74 |
| No fetch starts after 600 ms, since it would be too late for its request | 1.00, 0.95 |
| The shorter timeouts while shedding (below) | 0.86, 0.89 |

**Edges left a saturated shield idle.** `shield-overload` first gave 61.5 Mbit/s of 80. The taps showed up to
2,200 cancellations a second. A full link slows live parts, so the edge penalized that shield, and then hedged each
rewind away from it after 30 ms. Sending each rewind to the shield with the fewest open ones, without hedges, gave
75.8, 76.8 and 76.8.

**Timeouts that ignored a starved process.** With 2% of the time on the CPU, five answers took over 1.5 s, the slowest 1,636 ms:
up to 1,300 ms of timeouts, and the rest presumably to read the request and write the answer. While it sheds, a shield
now gives up after 950 ms. Otherwise it still waits 1,200 ms, because a refusal would be the violation.

**Ten edges and a tenth of a core.** The taps showed that the old overload scenarios offered the shields only 2.3 to
3.1 times the link's goodput, because edges absorb the rest. Offering five times the CPU took ten edges, and the shield
collapsed. Each row is one run, except the last:

| Change (cumulative) | Live parts on time | Longest answer, ms | Goodput, Mbit/s |
|---|---|---|---|
| None | 54% | 1,954 | About 270 |
| A window for all unwritten responses | 2% (the process got 0.11 cores instead of 0.16) | 2,856 | About 90 |
| Rewind connections on their own threads | 100% | 1,224 | 472 |
| While shedding, refuse behind any queue older than 150 ms | 100% | 1,375; 1,153 | 424; 454 |

The wrong guess was that bytes filled the run queue. It was requests: thousands of tasks arrive and expire together. The
threads were not measured without the window. The last row gained nothing, and risks refusals without an overload
(`experiments/relay-variants/presumed-overload.patch`; apply it in reverse at 5d59acc).

**Three edges on links of 40 Mbit/s.** In what is now `scenarios/shield-overload-three-edges.toml`, 6% of live
viewers stalled. A live connection then has a fifth of the link, and a segment's first parts need 400 ms. Hedges made it
700 ms, by moving the part to the other saturated shield and back. Without them, 0, 3.5 and 1% stalled. Pausing rewinds
during a live part would help little, since socket buffers hold 200 ms of such a link. It needs a limit on undelivered
bytes while shedding, which is the first design's ping, or priority in the kernel's queue. `shield-overload` therefore keeps its
two edges, and reaches five times the capacity with larger rewind parts. Those runs shared their machine with builds. On an
idle one the same file had no stall in six runs, so it is a scenario again. It then failed twice in six further runs, each time through hedges:

| Failure | Cause in the taps | Change |
|---|---|---|
| 4.5% stalled | A part waited 280 ms for its first byte behind the key frames, so the edge left for the other saturated shield, which then had all three edges | An overloaded shield is a target only after 500 ms without a byte, instead of 250 |
| 15.5% stalled, and P3b twice, before the first refusal | The hedge's target still had a penalty from 2 s earlier, so after 30 ms the fetch returned to the slow shield, behind its own cancelled bytes. Some parts moved three times. | After a hedge, a penalty no longer shortens the wait |

With both, 8 of 8 runs passed, and the worst second's lag p99 was 460 to 720 ms. A player's margin is 670 to 1,000 ms. Live
parts still have no precedence on a link.

**A starved shield, again.** With four copies of `shield-overload-cpu` at a time, 8b1e00e passed 3 of 6 runs. The taps
showed live parts 400 to 700 ms inside the shield, while rewinds went on. Each row is 3 to 6 such runs, just before bb379d2.

| Variant | Worst second's lag p99, ms | Longest answer, ms | Goodput, Mbit/s |
|---|---|---|---|
| 8b1e00e | 590 to 2,621 | 1,329 to 1,429 | 461 to 531 |
| Short time slices for the live threads of origins and shields | 1,311 to 2,359 | 1,411 to 1,574 | 377 to 428 |
| Short slices at the origins only | 1,049 to 2,359 | 1,259 to 1,678 | 438 to 448 |
| That, and CPU permits are released by the live runtime (`release-on-main-runtime.patch`) | 590 to 1,573 | 1,235 to 1,504 | 183 to 267 |
| Instead, rewinds at nice 10 | 328 to 360 | 1,794 to 1,940 | 154 to 202 |
| Instead, one rewind thread of three | 328 to 852 | 1,454 to 1,889 | 195 to 217 |
| No short slices; long ones for the origins' rewinds | 213 to 492 | 1,114 to 1,256 | 544 to 689 |
| **That, and timeouts shrink with the lateness of refusals** | 246 to 360 | 1,052 to 1,135 | 484 to 565 |
| That, with two rewind threads | 262 to 459 | 1,257 to 1,357 | 412 to 438 |
| That, with rewinds at nice 3 | 246 to 655 | 1,164 to 1,467 | 355 to 394 |

Refusals run on the rewind threads, so every form of priority for live parts made them late. Only the last change is a
gain of the shield: about 120 ms of margin, for a tenth of the goodput. The origins' slices probably changed the fault itself.
`cpu-limit` stops the shield from a timer on the same CPUs, so the shield gets 25 to 30% of a core instead of the nominal 6%,
and anything that changes that timer's delay changes its share. The first reduction was capped at 400 ms, which equals the
shortest timeout; a review found that it then refused every miss for a second.

**A fault with a fixed capacity.** That dependence made the goodput target meaningless: the shield got 0.21 cores at a low load and 0.29 at the scenario's.
It also punished every form of precedence, because a shield that left CPUs idle was stopped sooner. `cpu_cores` is a quota of CPU
time instead, which held within 1%. The scenario has 0.22, less than it ever got before. An independent review accepted that for the full
load, and rejected it for the light one, which would never reach the quota. So a light run keeps the old pauses.

The variants ran again under the quota, four at a time. The host's speed varied by a factor of 2.7 within 20 minutes, so compare only within a group.

| Cores | Variant | Goodput, Mbit/s | Runs with a stall or a violation |
|---|---|---|---|
| 0.25 | Control | 559, 597, 575 | 0 of 3 |
| | Long time slices for the shield's rewind threads | 502, 532, 522 | 0 of 3 |
| | **Refuse in the connection's task, before spawning one (7ebfd24)** | 560, 643, 645 | 1 of 3 |
| | Both | 488, 464, 573 | 0 of 3 |
| 0.17 | Control, from here on with the early refusal | 263 to 402 | 2 of 6 |
| | `release-on-main-runtime.patch` | 174 to 267 | 0 of 6 |
| 0.17 | Control | 288 to 328 | 1 of 4 |
| | At most 0, 512 or 1,536 KiB of rewinds per turn of the live runtime (`bytes-per-main-turn.patch`, at 7ebfd24) | 176, 208, 264 on average | 0, 1 and 1 of 4 |
| 0.25 | Control | 633 to 925 | 0 of 12 |
| | At most 1,536 KiB | 594 to 846 | 0 of 12 |

At f774c86 and 0.22 cores, side by side, `--viewers` 35, 70 and 700 gave 692 to 721, 556 to 654 and 374 to 447 Mbit/s. So the goodput is 53 to 63%, and the
69 to 77% of the old fault was too high.

Precedence costs 10 to 40% of the goodput, and did not clearly remove the failures, so it is not in use. Those at 0.17 cores came at 9 to 18
times the goodput, mostly as answers after 1.5 s. The profile is flat, with a tenth in `malloc`, and a refusal costs about 35 µs. The real fix is for edges to limit their
open rewinds to what a shield completes. That was not built, because the shield would then never be offered five times its capacity, and these
scenarios would stop testing it.

**A late record.** In `shield-faults`, a shield cut off from the origins got a record from a peer 490 ms late, and then
allowed itself 1,050 ms for the bytes. The timeout now runs from the last probe that proved the part uncommitted.

# First design: a measured window (replaced)

A write to a socket says nothing about a slow link, because kernel and network buffers accept it. So a
request counts as in service until an HTTP/2 ping that follows its last byte returns. One ping serves all
requests of a connection that ended before it.

## The window

`crates/transport/relay/tests/admission.rs` puts the real logic in front of a processor-sharing bottleneck: 200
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
