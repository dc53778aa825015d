# Packet loss between tiers

## Problem

With 2% loss each way between tiers, 40% or more of the viewers stalled and P3b broke. With Reno as the host's default, distant regions stalled at 0.5%.

## One connection

`experiments/packet-loss/tail_latency.py` sends the reference ladder's bursts over one path with BBR and 10 ms of jitter. The table has the
median, the 99th percentile and the maximum of a burst's delay in ms, from one run of 100 s on a busy machine.

| Option, by itself | 4 ms, 2% | 4 ms, 5% | 160 ms, 2% | 160 ms, 5% |
|---|---|---|---|---|
| None | 53, 304, 340 | 72, 333, 367 | 448, 1,073, 1,325 | 548, 1,047, 1,240 |
| Reno instead of BBR | Over 10,000 | Over 10,000 | Over 10,000 | Over 10,000 |
| Linear timeouts for thin streams | 53, 325, 334 | 70, 360, 385 | 426, 893, 1,011 | 534, 1,143, 1,206 |
| A minimum timeout of 20 ms (Linux 6.15) | 53, 119, 157 | 70, 197, 307 | 411, 928, 1,157 | 515, 1,082, 1,295 |
| Padding by the sender | 37, 81, 95 | 104, **1,893, 2,313** | 390, 880, 1,230 | 616, **21,828, 23,350** |
| Padding by the receiver | 54, 121, 301 | 76, 318, 363 | 407, 950, 1,042 | 526, 991, 1,087 |
| Padding by both | 38, 82, 118 | 91, **1,832, 1,966** | 409, 945, 1,176 | 526, 1,072, 1,311 |
| Three connections | 54, 321, 345 | 71, 368, 755 | 520, 985, 1,069 | 631, **5,854, 6,165** |
| A hedge on another connection after 30 ms and a round trip | 53, 118, 296 | 72, 457, 650 | 498, 3,140, 3,928 | 604, 1,331, 1,625 |
| Restart BBR every 2 s | | 61, 372, 748 | | 471, 1,047, 1,173 |
| That, with padding by both | | 61, 120, 367 | | 471, 2,655, 3,321 |
| Restart BBR at every burst, with padding by both | | 92, 383, 506 | | 630, 1,388, 1,872 |

Padding does what the recent option does. Linear timeouts gained nothing measurable, and stay only because they cost nothing.

The bold figures are BBR's. `TCP_CC_INFO` showed its estimate fall from 46 MB/s to 32 kB/s, when the retransmission of a small packet counted as a
sample, and then rise by a quarter every eight round trips. Without padding it once left its startup at 0.7 MB/s, and parts were 12 s late. Hence the restart.

## The whole system

`scenarios/packet-loss-2.toml`: single runs of 40 or 60 s with a test build. "Old" refuses the minimum timeout. The rows with 4 cores kept them 85% busy.

| Code | Kernel | Cores | Never stall, % | P3b violations | Lag p99, ms |
|---|---|---|---|---|---|
| The socket options and [the new hedging rule](upstream-choice.md) | New | 4 | 60 | 10 | 836 |
| The same | Old | 4 | 34 | 10 | 918 |
| With restarts | New | 4 | 57 | 9 | 893 |
| With restarts and padding | Old | 4 | 15 | 39 | 1,212 |
| With four connections only | New | 4 | 94 | 0 | 721 |
| With four connections and padding | Old | 4 | 94 | 0 | 688 |
| With all three | Old | 4 | 95 | 0 | 631 |
| Edges return from remote shields, and no restart during startup | Old | 7 | 97 | 0 | 582 |

**The wrong guess was that timeouts were the whole cause.** They were in a lab without jitter inside a region, where the socket options alone passed at 2%, and the old kernel
had 47% without a stall. With 10 ms of jitter between a shield and its edge, `ss` showed a minimum round trip of 0.1 ms and a window of 20 to 30 packets. BBR sizes
the window by that minimum, so one connection carried 18 to 26 Mbit/s, and the key frames of the ladder took 600 ms. The experiment above missed this,
because its connections never left BBR's startup. Several connections lose there, and are the largest gain here.

At 2eaab884 the targets were **not met** for steady loss: as few as 87.5% never stall at 2%, against 99.5%, and 82.5% at 5%, against 99%.
Bursts passed on two seeds of three. Earlier traces showed two causes: a key frame of 666 kB that one local connection
delivered in 600 to 800 ms while it counted as keeping up, and an edge that fetched from another region although its own shields had the part. The second has been changed since,
and was not traced again. All rows of the table above had the [echo of urgent probes](upstream-choice.md), which cost CPU time.

## Where the time went

`LIVETIER_LOG=livetier_relay=debug` logs the completion of each live part at each node. The table has the time from a key frame's first sign at any node to its last byte,
as the median and the maximum in ms, for parts over 300 kB. Each row is one run of a test build, with seed 1. The ranges are two nodes.

| Code | Loss | Cores | Shields at 160 ms | Their edges | The latest part at any edge | Never stall, % |
|---|---|---|---|---|---|---|
| TCP | 2% | 4 | 383 to 418; 627 | 495 to 501; 802 | 890 | 98.3 |
| QUIC | 2% | 4, saturated | 376 to 379; 574 | 463 to 489; 715 | 1,175 | 95 |
| QUIC, and the local fetch stays | 2% | 4, saturated | 366 to 372; 545 | 438 to 440; 646 | 646 | 100 |
| The same, and followed upstreams change together | 2% | 8 | 296 to 303; 451 | 326 to 331; 490 | 490 | 100 |
| The same, and retransmissions are sent twice | 2% | 4, saturated | 322 to 336; 412 | 369 to 383; 479 | 479 | 100 |
| TCP | 5% | 4 | 496 to 540; 1,046 | 516 to 537; 946 | 1,330 | 95 |
| QUIC | 5% | 4, saturated | 455 to 456; 719 | 485 to 486; 1,045 | 1,045 | 98.3 |
| QUIC, and the local fetch stays | 5% | 4 | 438 to 451; 554 | 477 to 478; 545 | 545 | 100 |
| The same, and retransmissions are sent twice | 5% | 4 | 317 to 321; 440 | 360 to 362; 508 | 508 | 100 |

**Records were not the cause.** The first sign of a part reached the farthest edges after 111 ms at p99 at 2%, and 127 ms at 5%. A duplicate feed would have gained nothing.

**Pacing was.** `ss` showed estimates of 14 to 32 Mbit/s on most busy connections, near and far. A burst on an idle connection yields samples of its own size per round trip. So a key frame
took about 250 ms on the long path, and after a retransmission had released it at once, up to 310 ms more inside the region. More connections do not help on a long path, because each sample shrinks with its burst.
No socket option raises BBR's rate.

**The latest parts came from another region.** Retransmissions on the long path delayed both local shields' probe answers for 10 to 100 ms beyond the limit. The edge moved its held fetches to an idle, lossy
connection, which then took a second, while its own shields had the part after 400 ms. Now a local fetch runs beside each remote one. A longer limit would have slowed every real failover.
A hedge to the region's other shield, whose idle TCP connection had never seen loss, once took 1.9 s. Hence a report of loss moves all followed upstreams.

## QUIC

quinn carries the unchanged HTTP/2 on one stream. What it contributes is a congestion controller of our own, and pings that expose a lost tail. Its CUBIC and BBR were not tried, since they have the faults above by design.

| Option | Verdict |
|---|---|
| Always QUIC | Not chosen. With QUIC the packet-loss scenario needed all of 4 cores. It also depends on an open UDP port and on `rmem_max`, and on a path without loss it has nothing to gain. The taps of all other scenarios speak TCP, so they would have tested only the fallback. |
| **QUIC after the server has seen loss** | Chosen. The price is a second mode, and about a second on TCP after loss begins. The report also tells the caller that this server has QUIC, so no version or setting is needed. |
| QUIC for feeds and probes too | Not built. They were not late, and TCP reports a killed process at once. |
| A stream for each part | Not built. A part follows its predecessor by 333 ms, which is two retransmissions. |
| Repair data | Not built. It would remove the remaining 160 or 320 ms of retransmissions, but at 5% needs about 16% more bytes, and the limit is 10%. |

The controller tolerates 15% of loss, so on a congested link it takes its streams' bitrate from flows that back off earlier. Live parts cannot be slowed in any case, and rewinds stay on TCP.
With a token bucket on every link and no random loss, its drops caused the change to QUIC, and no viewer stalled. In single runs, lag p99 was 393 ms against TCP's 311 at 50 Mbit/s with a queue
of 20 ms, and 647 against 565 at 30 Mbit/s with 10 ms. The busiest links of the latter dropped 1 to 3% of their packets, against under 1%. That is the cost of pacing above a link's rate.

## Retransmissions are sent twice

Before this change, parts that had lost a retransmission too arrived after 500 to 550 ms, at the edge of a stall. The server's socket now repeats as many bytes as QUIC has just declared lost. That costs
2% more bytes at 2% loss, and 3.6% at 5%. These are all runs of three seeds before it, on a machine that was compiling, with the viewers who never stalled in %:

| Scenario | Release build, 4 cores, a shared disk | Test build, tmpfs |
|---|---|---|
| `packet-loss-2` | 100, 100, **95**. Seeds 1 and 3 missed the acknowledgement's p99, at 344 and 295 ms. | **99.2**, 100, 100 on 8 cores. Seed 2 missed that p99, at 172 ms. |
| `packet-loss-2-old-kernel` | 100, 100, **0.8**. In seed 3 that p99 was 549 ms, and D3 broke. | 100, 100, 100 on 8 cores |
| `packet-loss-5` | | 100, 100, 100 on 4 cores |
| `packet-loss-bursts` | | **63**, 100, 100 on 4 cores. Seed 1 broke P3b and D3. |

No loss is injected on the path of the acknowledgements, so those misses are probably the machine's. In the failed run of bursts, an edge had no answer for 250 ms from a shield without a fault, while an
acknowledgement was 220 ms late. The cause is not established. [Shield resilience](../docs/resilience-shield.md#packet-loss) has the runs after the change.
