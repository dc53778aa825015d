# Where the time goes in the cup final

**The question that needs many machines.** With 3,000,000 players on 120 edges, which tier is busy, which machines finish
last, and why? A tenth has the same load on each edge, but a shield then serves 1 or 2 edges instead of 9 to 18, and a tenth
as many machines can be slow. So only the whole event shows the shields' share and the long tail.

**Method.** `bench/event/run` samples each host's kernel counters every second, and its `usage` command prints the tiers'
table. `cargo run --release -p livetier-checker --example phase_times RESULTS` prints the phases from the taps, the
publisher's record and the players' histories. The machines are AMD EPYC VMs on shared hosts. Their network is a tunnel,
which one user-space thread on each machine carries.

## A tenth at 0.4.0

**The question that needs many machines.** The edge now counts a proxy's viewers and admits by its slowest recent speed, and the event's
players share connections as a proxy's do. Does an edge that gets 25,000 more players within a second keep its own, and refuse nobody while
the load fits? Where does a part's time go after the changes? One machine of 32 cores carries a sixth of this load, and has no link that fills.

## The whole event at a8889b15

3,000,000 players, 256 machines and 1,796 vCPUs: 8 for each origin, shield and edge, and 6 for each of 124 fleet machines.
The run is void, because fleet threads fell behind, and it collapsed at the provider's loss. None of its 10.0 billion responses was wrong.

A live stream takes as long as the match, so the time that counts is that of one part, from its scheduled send.
Each cell has the typical case, and the slowest 1% in brackets, in ms.

| Phase | Limit: half; last | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Stored on 2 of 3 origins | 5 | 21 (65) | | | Not examined |
| At the 8 shields | 6; 85 | 31 (78) | 106 (208) | 106 (208) | Distance: a shield in Asia was last for 99% of the parts |
| At the 120 edges | 7; 86 | 44 (107) | 107 (1,212) | 122 (5,177) | Typically distance. In the slowest 1%, a saturated tunnel after the provider's loss. |
| At a viewer | 77; 184 | 170 (2,015) for all viewers | | | The edge's link, and the collapse |
| 99% of a fleet machine's viewers have a part | 184 | 3,145 | 3,932 | 17,563 | The last had 64% steal time |
| 99% of them have joined | 333 | 1,064 | 1,310 | 25,165 | The last two had 64% and 65% steal time |
| 99% of them have resumed | 333 | 31,981 | 33,030 | 35,127 | They waited for the lost provider to return |
| 99% of their seeks have ended | 170 | 6,684 | 8,912 | 23,855 | The tunnels were still saturated |

**How the limits are counted.** The least round trip between two machines is 2 ms, and an acknowledgement needs two and a
synced write. Each tier adds half a round trip, and Asia is 80 ms away. An edge sends 293 Mbit for each part, which takes 98 ms at
the best rate that any machine reached, 3 Gbit/s. With the regions' shares, that puts the median viewer at 77 ms and the last at 184.
A join or a resumption may wait for one part. A seek that misses in Asia takes a round trip to the origins.
So the typical part took 2.2 times the limit, and the tail is where the run was lost.

The tiers' time, as the median machine and the highest in brackets. The first four columns are in % of the machine's CPUs.

| Period | Tier | Computing | The tunnel and other processes | Stolen by the hypervisor | Idle | The tunnel's thread, % | Disk busy, % | A connection has unacknowledged data, % | Sent, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| Steady | Origins | 7 (9) | 11 (14) | 1 (27) | 81 | 34 (41) | 5 (10) | 2 | 67 |
| | Shields | 9 (10) | 16 (18) | 4 (56) | 64 | 52 (62) | 0 | 7 | 344 |
| | Edges | 17 (24) | 15 (20) | 8 (63) | 59 | 48 (62) | 0 | 16 | 878 |
| | Fleet | 26 (40) | 18 (24) | 4 (65) | 50 | 41 (55) | 0 | 8 | 182 |
| First 4 s of the provider's loss | Edges | 31 (42) | 23 (29) | 17 (66) | 29 | **85 (98)** | 0 | 36 | 1,400 |
| Its last 20 s | Edges | 23 (39) | 26 (31) | 13 (65) | 37 | **87 (100)** | 0 | 54 | **588** |
| Rewind surge | Origins | 18 (23) | 15 (19) | 2 (4) | 58 | 53 (65) | 6 (7) | 3 | 97 |
| | Shields | 30 (33) | 23 (25) | 2 (10) | 26 | 82 (88) | 4 (14) | 12 | 411 |
| | Edges | 27 (33) | 25 (30) | 11 (63) | 39 | 83 (95) | 0 | 30 | 589 |

The taps take another 2 to 20% of an origin's or a shield's CPUs. "Other processes" includes the sampler. Idle time in the steady state is
the wait for the next part: the work comes in three bursts a second.

**What the table says.**

- **No tier is short of CPU time or disk.** Even in the collapse, an edge's busiest thread ran for 29% of the time.
- **The bottleneck is the edge's network, which pays for each packet.** One provider needs 1,750 Mbit/s at each edge. The tunnel
  saturated at 1,400, and goodput then fell to 588 while the tunnel stayed saturated. A surviving edge in Europe went from 2,200
  connections to 3,600, and was still at 2,900 half a minute after the provider had returned. That is a metastable failure.
- **The tail before that fault is slow machines.** A fifth of the edges lost 20 to 64% of their CPU time to the hypervisor over the whole run.
  The fleet had counted 555,000 stalled viewers by 240 s, before the provider's loss.
- **Wrong guess.** After a tenth, in which edges of 6 vCPUs ran out of CPU time at the provider's loss, we gave the edges 8 vCPUs and
  expected the shields to be the limit. The tenth hid the cost of packets: its edges had about 850 connections each.

## The whole event again, at a4e8049f

The same machine sizes, with four changes: the fleet's steering polls share packets, a fleet machine has 3 threads instead of 4, an edge has 4
instead of 6, and **only 16 of the provider's 60 edges are killed**. The last makes it an easier test, so the gain is not the code's.
The product had a new scheduler order, stream subscriptions and a faster store. The run is void too, and none of its 12.3 billion responses was wrong.

| Phase | Limit: half; last | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Stored on 2 of 3 origins | 5 | 23 (53) | | | Not examined |
| At the 8 shields | 6; 85 | 27 (68) | 104 (167) | 104 (167) | Distance |
| At the 120 edges | 7; 86 | 39 (84) | 110 (172) | 118 (212) | Distance: the four that were most often last are in Asia |
| At a viewer | 77; 184 | 170 (582) for all viewers | | | The edge's link, and the rewind surge |
| 99% of a fleet machine's viewers have a part | 184 | 462 | 1,376 | 5,439 | The last three had 26, 48 and 31% steal time |
| 99% of them have joined | 333 | 462 | 704 | 4,653 | The last two had 48 and 31% steal time |
| 99% of them have resumed | 333 | 6,815 | 7,733 | 15,597 | Probably errors in the rewind surge. The last three had only 1 to 8% steal time. |
| 99% of their seeks have ended | 170 | 8,650 | 9,699 | 16,515 | The same three machines |

| Period | Tier | Computing | The tunnel and other processes | Stolen by the hypervisor | Idle | The tunnel's thread, % | The program's busiest thread, % | Disk busy, % | Sent, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|
| Steady | Origins | 9 (11) | 15 (18) | 1 (3) | 72 | 50 (57) | 16 | 5 | 70 |
| | Shields | 11 (13) | 20 (22) | 7 (28) | 56 | 63 (73) | 22 | 0 | 264 |
| | Edges | 16 (19) | 14 (17) | 3 (46) | 66 | 42 (51) | 31 | 0 | 882 |
| | Fleet | 24 (44) | 18 (28) | 2 (53) | 57 | 37 (67) | 49 (95) | 0 | 179 |
| First 4 s of the partial loss | Edges | 18 (23) | 16 (20) | 3 (58) | 62 | 48 (66) | 35 | 0 | 980 |
| Rewind surge | Origins | 19 (20) | 16 (17) | 1 (16) | 58 | 56 (62) | 21 | 8 | 101 |
| | Shields | 34 (36) | 23 (26) | 1 (4) | 21 | **80 (84)** | 33 | 1 | 370 |
| | Edges | 27 (34) | 22 (28) | 3 (56) | 46 | **75 (85)** | 46 | 0 | 999 |
| | Fleet | 40 (47) | 28 (31) | 3 (42) | 27 | 67 (74) | **82 (97)** | 0 | 182 |

The fleet's count of stalled viewers was 219,000 at 240 s, 227,000 after the partial loss, 287,000 at 330 s and 1,467,000 at 340 s.
So the partial loss cost 8,000, and the rewind surge is the next hard case. It had been hidden behind the collapse.

**Wrong guess.** We gave each fleet thread 8,000 players, to save connections. The surge then took those threads to 82 to 97%, so this run cannot
say how much of it the product causes. The shields shed 4.9 million rewind requests and no live one, and their threads waited for a CPU
for 58% of the machine's time, with the taps taking another 22%.

## The smaller runs

| Run | Commit | Verdict | Without a stall | Resume p99 | Lag p50 and p99, ms |
|---|---|---|---|---|---|
| A tenth; edges of 6 vCPUs, rewinders not judged | dc88d1d0 | Void; P3a 31, P3b 151, D1 77 | 68.2% | 0.62 s | 168, 524 |
| A tenth; edges of 8 vCPUs | a4e8049f | Void; P3a 7, P3b 65, D1 5 | 88.6% | 1.02 s | 110, 328 |
| One machine, 120 edges, 100,000 players | About 1bb833a6 | Void; the surge left 1% of the CPUs idle | 0% | 29 s | 117, 307 |
| One machine, 24 edges, 48,000 players | The same | Passed | 100% | 0.32 s | 53, 135 |

We ran the whole event although no tenth had passed, because a tenth could not show where its time goes.

## What stands in the way

The typical part reaches a viewer in 2.2 times the limit, and the last edge in 1.4 times. The tail is far from it, for three reasons.

1. **Packets.** An edge's tunnel saturates while its threads are under half busy, and the edge [does not notice](../docs/known-issues.md) a link that small
   responses fill. It should shed rewinds first, and then the newest viewers.
2. **The rewind surge at 18 edges a shield,** which needs a run with a fleet thread for every 4,000 players to be judged.
3. **Steal time.** One slow thread among several hundred voids a run, and each run had machines that lost over half of their CPU time. A passing run needs dedicated hosts.
