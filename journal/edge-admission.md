# Admission at the edge

## Problem

An edge that is offered three times its capacity must keep its viewers' gates, without a configured
viewer limit, and must not refuse anyone below its capacity. `scenarios/edge-overload.toml` has 1,000
established viewers on one thread and 9,000 arrivals in 5 s.

Utilization is a poor signal, because the server batches better as load rises. The signal is the longest
wait of a ready response for its thread, which is proportional to the number of viewers.

## Options

The budget is the tolerated wait, in part targets. The first three rows are single runs that the fleet's
own lag voided, two of them beside builds; the others ran on an idle 8 vCPU AMD EPYC VM.

| Rule | Commit | Established viewers who stall, % | Admitted |
|---|---|---|---|
| Refuse while utilization > 0.92 and delay > 250 ms | c29a64b | 100 | 2,943 |
| Predict: limit = viewers × budget / delay, budget 1.4 | not landed | 18 | 2,379 |
| Budget 0.9 after 1 s of refusals | e0ccd7a | 15 | 1,974 |
| The same, once the server throttles handshakes | f13fc2b | 0, 0, 0 | 2,901, 2,520, 2,409 |
| Budget 0.6 while handshakes exceed capacity | not landed | 0, 0, 0 | 1,869, 1,940, 2,161 |
| Budget 1.6, since 1.4 capped the `steady` benchmark | 8b677df | 0.1, 30, 0 | 2,832, 3,017, 2,193 |
| Budget 1.6, and 0.9 while handshakes exceed capacity | ea07d79 | 0 on six seeds | 2,193 to 2,825 |

- A threshold reacts a second late, and a surge adds a thousand viewers in that second.
- A prediction ratchets. It held 1,946 viewers for 8 s; one fast key frame then raised the limit, the
  waiting clients took it at once, and the stalls began. Hence the lower budget in a lasting overload.
- One budget cannot serve both a gentle ramp and a surge, whose handshakes, joins and refusals compete
  with delivery. The number of pending handshakes tells them apart.
- Budget 0.6 was meant to free time for handshakes, so that steered viewers get their playlist from the
  full edge. Their join p99 stayed at the 2 s timeout, for a quarter fewer viewers. The last row
  still missed that join gate on five seeds of six, by 32 to 64 ms: see [edge-surge.md](edge-surge.md).

## The link

On real machines a 2 Gbit/s link was full with the workers 45% busy. Counting blocked sockets would need
no setting, but a few hundred frozen clients could then close the edge to everyone, so the rate is a
setting. The first estimate of the bitrate per viewer credited each joiner with 2 s of media that it had
not loaded yet, and a surge filled 104% of the link. Taking the highest estimate of the last 2 s gives 75%.
Without the setting, an edge now measures its link: see [edge-link.md](edge-link.md).

## Rewind misses

Rewind fetches were first limited by bytes, which never applied to small parts.
`experiments/edge-variants/rewind-misses.toml` has 6,500 of 26,500 thin players rewind or scan, three seeds.
No live viewer stalled in any version on this one edge.

| Files in flight per thread | Fetches/s (seed 1) | Refused by shields, per s | Edge cores | Seek p99, s | P3a violations |
|---|---|---|---|---|---|
| no limit | about 5,800 | about 9,000 | 1.14 to 1.20 | 11.5 to 13.2 | 5, 9, 5 |
| 16 | about 3,500 | 0 | 0.89 to 0.93 | 14.8 to 19.4 | 0 |
| 48, with the relay's new retry budget | about 5,900 | 0 | 0.89 to 0.91 | 8.9 to 10.5 | 0 |

## Capacity from the cost of established viewers

Three of seven failures in two runs of the suite at 8b1e00e were refusals with the audience at 70%: in a ramp, after a
provider's silence, and while an edge was drained. Two of them refused moving viewers, which breaks P3b or the resume gate.
The limit came from the total utilization and the longest wait, and both are at their maximum during any burst of joins.
The rule for slow growth had the opposite fault: it filled a thread to 98%, where a small slowdown stalls half of its viewers.

The server now times each connection's turn, and counts a new client's first second apart. The limit is the audience whose
established cost would be 90% of the thread. In one trace that prediction stayed between 3,490 and 3,750 through two failovers that
held the thread at 100%. It replaced the rules for slow growth, for the peak second and for a backlog's share of the capacity.

| Wrong on the way | Seen in | Correction |
|---|---|---|
| Established viewers were the audience less the last second's admissions | 600 joins a second with sessions of 1 s: 2,302 refused | Count those who are still present: none refused |
| A fixed 5% was subtracted as overhead | The unit model overshot by 4.5% | No prediction below 10% utilization |
| Steering polls counted as viewers' cost | A standby edge with 130 viewers predicted 634 | Only admitted, active connections count |
| Idle time could override the limit in an overload | The unit model admitted 2,607 of 1,800 | It only sets the pace |
| An unknown capacity excluded a surge | A cold ramp left 846 handshakes waiting for 2 s | A long backlog that still grows is one |
| An audience below 80% was admitted however late the thread was | Review | Only for a second |
| No limit for a second after a pause, as in 0.1.0 | Review | The last capacity applies |

The strict throttle of handshakes used the total utilization too, so a failover throttled its own last handshakes, which is the
probable cause of a resume p99 of 3.8 s. It now uses the established part.

Shedding for CPU time came later: see [edge-shedding.md](edge-shedding.md).

## Late refusals at the start of an overload

Two runs of the shield overloads broke P3a with 503s after 1,002 to 1,028 ms, although a queued miss expires after 600. Earlier
cases had been blamed on edges that were short of CPU, and so was the first of these. The taps showed that those requests had never reached
a shield. At the first refusal the edge starts to pace rewinds, which moved its whole queue of misses into the pacer, behind the
newest requests. They returned to the queue in that order, and only its front was checked for expiry. The queue is now ordered by arrival.

## The first seek

The `rewind` benchmark missed its join gate at 1,950 viewers per core, which f55cd60 had held. The guess was the handshake throttle.
The trace showed refusals instead, with a queue delay of only 130 ms: each viewer loads three segments 2 to 4 s after its join, and during the
ramp that read as the cost of an established viewer. The predicted capacity fell to 1,200, and was 2,400 once the ramp had ended. 8b1e00e failed the same load in one of two runs.

| Option | Assessment |
|---|---|
| Leave all bulk work out of the prediction | Not built: it is the whole cost of a whole-segment player, and a backlog shows too late to stop a surge |
| Leave out each connection's first bulk second | Not built: the same, for an audience that is still young |
| Leave out every change from parts to segments | Not built: a proxy's connection does that all the time |
| **Leave out one second after a connection's first segment that follows a part** | Chosen (e870d96) |

Side by side, for 10 s, 1,950 and 2,200 viewers per core then passed, and both failed without it, with a join p99 of 12 and 15 s.
A review added that those viewers must not count as established in that second, or a goal would raise the prediction by up to 39%.

## A long ramp

A benchmark above the capacity stalled 70 to 95% of its viewers, where admission should only have refused some.
`experiments/edge-variants/long-ramp-*.toml` reproduce it: arrivals saturate one thread for 10 s, but too slowly for a surge. The traces showed two faults.

**The standing delay was blind.** A viewer who has fallen behind is answered on arrival, from the interactive queue, so the scan looked punctual while
each turn of that queue took 400 ms. The established viewers' utilization looked low too, because joins had taken their time. The standing delay now includes
the wait that some connection had in every 100 ms of a second, and above 0.6 part intervals handshakes yield.

**Retries kept a thread closed.** In a lasting overload the audience grew only into idle time, and 13,000 refused clients leave none. One thread, on CPUs that a
benchmark also used, held 2,382 viewers for 40 s with a predicted capacity over 6,000. Viewers are now admitted up to 60% whatever the retries take. In one pair of
`edge-overload` runs, that raised the admitted audience from 2,101 to 2,361.

| Build | Viewers without a stall, %: HTTP/1.1 | Thin |
|---|---|---|
| Before, without and with the reserved 60% | 0, 9.3 | 17, 7.5 |
| **With the new standing delay (e587524)** | 93, 99.9 | 21, 41 |
| Also a slice of 0.2 ms for retries while the thread is behind (`experiments/http-variants/short-retry-slice.patch`) | 0.8, 0 | 0.1, 100 |

So this is only partly fixed, and two runs a row are weak evidence. With thin media a retry costs as much as a part, and took 30% of the thread from viewers
who needed 80%. Starving the retries makes players time out and reconnect. The prediction should count the cost of the refused clients who remain,
and it is too high on a saturated thread, whose viewers get less than they need.
