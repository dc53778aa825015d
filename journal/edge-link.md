# Measuring the link to the viewers

## Problem

In the cup final a provider's loss saturated the surviving edges' links with their CPUs 45% busy. The
bottleneck was a tunnel further along the path, which dropped packets, and every viewer stalled. An
edge knew its link only from `edge.link_mbit_per_s`, and we had guessed that wrong.

`scenarios/edge-link-overload.toml` reproduces it with a rate cap. `experiments/edge-variants/packet-link`
runs a scenario through a real router with a drop-tail queue, under BBR. All figures here are single runs
on 8 vCPUs of a busy 32-vCPU VM. Several ran two at a time, and those marked * were void.

## What saturation looks like

The old edge, an audience that grows to 120% of the link in 36 s, and `ss -ti` of every socket 14 times a
second. The delay is the mean time from write to acknowledgement, by Little's law.

| Traffic, as a share of the link | 37% | 60% | 73% | 88% | 100% | Stalls begin at |
|---|---|---|---|---|---|---|
| Full bitrate, 100 ms queue: delay, ms | 29 | 56 | 87 | 119 | 184 | 66% |
| retransmitted bytes per 100 delivered | 0 | 3 | 5 | 8 | 16 | |
| Full bitrate, 12 ms queue: delay, ms | 37 | 79 | 116 | 152 | 189 | 53% |
| retransmitted | 34 | 50 | 58 | 56 | 56 | |
| Thin, 50 players per connection, 22 ms queue: delay, ms | 35 | 92 | 117 | 187 | 293 | 65% |
| retransmitted | 44 | 64 | 73 | 83 | 84 | |

Each column is the nearest 2 s interval. Retransmissions say how deep the queue is, not how full the link
is. The delay is similar in all three, and grows with about the 1.5th power of the traffic.

So each thread follows 400 written bytes a second until TCP acknowledges them. Sampling bytes instead of
connections makes the number of players per connection irrelevant, and a frozen client delivers nothing.

## Options

`experiments/edge-variants/link-failover.toml`: 180 viewers use 35% of 2 Gbit/s, then 900 or 1,400 more
fail over to the edge within 0.3 s. The link carries 525. A reaction would be too late, so the limit has to
be predicted. The table has the most viewers admitted, and the share of the 180 who stalled.

| Rule | 100 ms queue | 12 ms queue |
|---|---|---|
| 1. Limit in proportion to the delay of established viewers, capped at its 80th percentile | | 635, 82%* |
| 2. All viewers count; the cap rises with retransmissions; exponent 1.5 | 486, 22%*; 474, 18% | 371, 8%; 243, 43%* |
| 3. The duty cycle decides, and the delay only confirms | 328, 0.6% | 281, 14% |
| 4. Up to 85% while the 95th percentile of the delay is under 0.9 parts | 370, 2.8% | 316, 22% |
| 5. The same with 0.65 parts, and the corrections below (322d3e1) | 362, 6.7% | 323, 13% |

1. The prediction before the event was good (400 to 660), but under saturation the measured delay *fell* to
   19 ms. A drop-tail queue is unfair: most bytes pass in one queue's time, while a minority of
   connections sits in retransmission timeouts. The cap and the choice of viewers hid exactly those.
2. The delay is a weak predictor. It halves when handshakes keep the thread busy and so pace its writes.
   Worse, it cannot tell a shared link from an audience on slow links of their own.
3. Each publication is a burst, which a bottleneck delivers at its full rate. So the mean rate over the
   rate within bursts is the link's utilization, whatever the queue: it read 34 to 42% for a true 35%. A
   busy CPU or unsynchronized streams give a high duty cycle too, so the delay must also have grown by
   0.12 parts over its lowest mean at any audience size. The viewers' own links do not grow with the audience.
4. On real machines (300,000 players), rule 3 closed three edges for 3 to 6 s after the provider's loss,
   and they then carried everyone at a load of 0.7 to 0.9. Their traffic had no key frames, and the moved
   players' whole playlists were a 1 s burst. The first now raises the budget, and the second cannot lower
   the limit. With thin traffic behind a 96 ms queue this filled 88% of the link, and no established viewer stalled*.

Wrong on the way:

- Holding the lowest limit of the last 2 s, against a ratchet, refused viewers at 35% just after a ramp,
  because joins are bursts too.
- In a ramp from zero the measured audience is a third of the present one, so 10 ms of delay in a busy
  fleet closed an edge. A fast-growing audience now keeps its previous limit.
- A review found that one client with over a fifth of the bytes, limited by its own link, looked like
  saturation and would have shed the others. A connection now weighs at most three times the median one,
  and shedding repeats only if it lowered the delay.
- The lowest mean at any audience size is no baseline if the audience changes. When 250 viewers on links of
  1.2 times their bitrate followed 40 fast ones (`scenarios/slow-audience.toml`), 63 were refused*. Each
  connection is now compared with its own past, less the growth that all had then, and none is refused.
  Ignoring delays under a closed receive window would have recognized only the fleet's model of a slow link.
- On a link below its bitrate, a connection's delay grows by itself. 48 such viewers behind 24 shaped links closed
  an idle edge (`audit/slow-links`: 398 refusals). A connection whose baseline exceeds 0.6 parts now counts as not
  growing, and under 100 Mbit/s nothing is measured. That test then has no refusal, but its 40 Mbit/s exercise only the
  second rule. With 384 viewers on the same 24 links, eight times
  as fast, there were still 20. Those are 24 shared bottlenecks that fill one after another.

With the rate cap, all 90 established viewers stalled on the old edge and none on the new one.

## Not solved

With packet loss at full bitrate, established viewers miss the stall gate. In the 100 ms column they nearly
kept it at 62% of the link, and not at 69%. A lower budget was not tried on real machines.

Behind a queue of about 10 ms, a publication's burst overflows it at any load: two of 180 viewers lost their
connection to repeated timeouts at 35%. Admission prevents the collapse there, but not those stalls. The
edge would have to pace its fan-out at the measured rate, which was not built.

## Why the measurement is off by default

The independent audit repeated its test above the 100 Mbit/s floor: `audit/slow-links PROGRAM 80 4`, which is 80
shaped links of 2 to 11 Mbit/s with two viewers each.

| Build | Viewers admitted, of 160 | Refusals |
|---|---|---|
| 0.1.0, which measures nothing | 158, at 470 Mbit/s | 0 |
| 07edd3b | 43, at 130 Mbit/s and 3% CPU | 4,332 |

That was the fourth false alarm after three fixes, and every real audience is behind separate links. Delay alone
cannot tell many full queues from one. So the measurement became `edge.measure_link`, and the two scenarios that
test it now set it. The goal that no limit needs a setting is missed for the link.

What should separate the cases is the response to load: behind separate links, total throughput keeps growing with
each admitted viewer, and behind a shared one the rate within a burst does not. That probe was not built.
