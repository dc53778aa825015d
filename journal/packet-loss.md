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

At 2eaab884 the targets are **not met** for steady loss: as few as 87.5% never stall at 2%, against 99.5%, and 82.5% at 5%, against 99%.
Bursts passed on two seeds of three. [Shield resilience](../docs/resilience-shield.md#packet-loss) has the table. Earlier traces showed two causes: a key frame of 666 kB that one local connection
delivered in 600 to 800 ms while it counted as keeping up, and an edge that fetched from another region although its own shields had the part. The second has been changed since,
and was not traced again. All rows of the table above had the [echo of urgent probes](upstream-choice.md), which cost CPU time.

## Not built

QUIC would give control of the timeout and of the window, and remove head-of-line blocking. It is the next step for what remains.
