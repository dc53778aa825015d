# E30: an edge does not notice a link that small responses fill

**Found by** a model's reading of the whole event's records. It was first reproduced with this fix.

**How it showed.** 650 viewers at 128 kbit/s outgrew a link of 100 Mbit/s. Nobody was refused, 98% of the oldest viewers stalled, and P3a and P3b broke.

**Cause.** The edge probed only writes of 16 KiB or more. A part of audio has about 5 kB.

**Fix.** Where requests cause more of a thread's work than bytes do, writes of two TCP segments are probed too. Receivers acknowledge those without a delay.
We did not probe small writes everywhere: one counts as lossy only with two lost segments, so they would dilute the signal of the large ones.

These are single runs of `tests/cases/edge/small-responses.toml`, with an MTU of 1500 and up to 64% steal time.

| Build | Queue, ms | The oldest and the newer half without a stall, % | P3a; P3b | Dropped packets |
|---|---|---|---|---|
| Before | 100 | 1.6; 3.2 | 24; 68 | 42,456 |
| After | 100 | 100; 100 | 0; 0 | 0 |
| After | 12 | 92.8; 90.4 | 12; 16 | 29,066 |

**Cost.** Such a thread reads a socket's counters at most every 400 µs, which takes about 2 µs.

**What remains.** The short queue is [E4](e4-short-queue.md). In the simulation, 1 of 12 seeds stalls 1% of the established viewers while the audience
passes the link's rate. A write of under two segments is never probed, so this does not help the event's tunnel with its MTU of 60,000.

**Tests.** `link_that_small_responses_fill_refuses_the_excess_and_keeps_its_queue_short`, and `edge_under_pressure.py small-responses`.
