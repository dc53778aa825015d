# Where the time goes in the cup final

**The question that needs many machines.** With 3,000,000 players on 120 edges, which tier is busy, which machines finish
last, and why? A tenth has the same load on each edge, but a shield then serves 1 or 2 edges instead of 9 to 18, and a tenth
as many machines can be slow. So only the whole event shows the shields' share and the long tail.

**Method.** `bench/event/run` samples each host's kernel counters every second, and its `usage` command prints the tiers'
table. `cargo run --release -p livetier-checker --example phase_times RESULTS` prints the phases from the taps, the
publisher's record and the players' histories. The machines are AMD EPYC VMs on shared hosts. Their network is a tunnel,
which one user-space thread on each machine carries.

## Tenths on quieter hosts

**The question.** Edges now limit their rewinds at each shield, shed later, and steer more viewers to a late edge. Does a tenth pass with that?
One machine carries a sixth of this load. Each run had 300,000 players, 12 edges with 5 threads and 8 vCPUs, and every fault.

**At 0554578a it failed, but for the first time it was not void.** The slowest of 21 fleet machines lagged by 6 ms. Nobody was refused or shed, and nobody stalled in the rewind surge.
But 1.05% of the viewers stalled, against a limit of 0.5%, and 7 reloads broke P3b at 257 s.

| Steal time over the run, % | Origins | Shields | Edges | Fleet | The worst second of any machine |
|---|---|---|---|---|---|
| 0554578a: median (highest) | 3 (7) | 1 (3) | 4 (15) | 3 (10) | 54 |
| cb4acd89, below | 2 (15) | 6 (31) | 6 (9) | 6 (37) | 82 |

| Period | Region | Limit, ms | Typical part: the median fleet machine, the one at 90%, the last | Slowest 1% | Stalls |
|---|---|---|---|---|---|
| Steady, 167 to 177 s | Europe | 56 | 81, 90, 90 | 147, 163, 196 | 0 |
| | Americas | 96 | 122, 131, 131 | 196, 196, 196 | 0 |
| | Asia | 136 | 180, 180, 180 | 294, 360, 360 | 0 |
| One provider, 250 to 275 s | Europe | 105 | 122, 131, 147 | 245, 262, 262 | 10 |
| | Americas | 145 | 163, 180, 180 | 294, 327, 327 | 54 |
| | Asia | 185 | 245, 245, 245 | 393, 458, 458 | **1,514** |
| The surge, 335 to 345 s | Europe | 56 | 81, 90, 98 | 147, 163, 163 | 0 |

A steady edge computed for 14% of its machine's time, the tunnel and the sampler for 8%, and 75% was idle. With one provider those were 23, 11 and 60%.

**Why the last were last.** Of 3,303 stalls, 3,232 were in Asia, and most of those on one of its three fleet machines, whose neighbours had few.
The region's surviving edge had 14% steal time, and its machine retransmitted 0.9% of its TCP segments, against 0.2% at the median survivor. Its busiest thread ran for about 40% of the time.
By our reading, the tunnel's one flow between those two machines, of 670 Mbit/s, lost packets. The counters include the tunnel's own segments, so they cannot prove that.

**A fault of the tool.** Stopping all hosts at once gave 21 violations of P5b, from shields that lost their origins during the shutdown. Each host now records its stop as a fault.

**At cb4acd89 it was void,** because a fleet machine with 37% steal time lagged by 25 ms. That build hedges sooner beside slow media, and Asia had six fleet machines instead of three.
Asia then had 35 stalls, but its surviving edge also had no steal time, so the run does not test our reading. Again 1.0% of the viewers stalled. Of 3,015 stalls, 2,449 were in the Americas between 177 and 245 s.
On the three fleet machines that we examined, all of those began at 181 s, when one edge had 63% steal time. P3b broke twice, and D1 8 times. The three of those in the report are hedges away from the shield with 31% steal time.

Before each run we measured every machine's steal time under bursts, left out the worst three or four, and in the second replaced one. The machines that then stalled viewers or voided the run had shown 0.0 to 1.6%.
We did not repeat a tenth until one passed, and so did not run the whole event again.

## The whole event at d6560b3b

**The question.** Two tenths, [below](#two-tenths-at-040), stalled almost only on machines with much steal time. But a shield had 1 or 2 edges there. Does the loss of all
60 edges of a provider still end in a collapse, and does the rewind surge at 18 edges a shield still stall live viewers?

**The answer.** The loss no longer collapses. The surge does, in the region whose shields were starved. **The run is void and missed most gates:** 23.7% of the viewers never stalled.
None of its 11.6 billion responses was wrong, no player saw a gap, and the audit read all of its 9,898 parts back.

3,000,000 players, every fault, and 256 machines of 8 vCPUs. An edge had 5 threads, and each of the 124 fleet machines had 6, with about 4,000 players each.
The regions had 72, 30 and 18 edges, and 4, 2 and 2 shields. The fleet's slowest thread lagged by 1,130 ms at p99, and 24 fleet machines by over 20 ms.

| Steal time over the run, % | Origins | Shields | Edges | Fleet | The worst second of any machine |
|---|---|---|---|---|---|
| The whole event: median (highest) | 15 (51) | 11 (**70**) | 16 (59) | 15 (59) | 81 |
| The first tenth | 11 (19) | 14 (23) | 6 (11) | 8 (29) | 67 |
| The second tenth | 11 (23) | 15 (22) | 9 (23) | 10 (29) | 77 |

The time of one part from its scheduled send, in ms, with the slowest 1% in brackets. The limits are [counted as before](#the-whole-event-at-a8889b15). The best rate here was 2.8 Gbit/s, against the 3 that they assume.
Clocks drifted apart by up to 36 ms during the run, so differences below that mean little in all rows but the first.

| Phase | Limit: half; last | Half of the machines | 90% | The last | Why the last were last |
|---|---|---|---|---|---|
| Stored on 2 of 3 origins | 5 | 25 (137) | | | Not examined. One origin had 51% steal time. |
| At the 8 shields | 6; 85 | 48 (163) | 106 (1,179) | 106 (1,179) | Distance: a shield in Asia was last for 97% of the parts |
| At the 120 edges | 7; 86 | 69 (206) | 119 (2,162) | 217 (5,898) | Slower machines: the two that were most often last are in Europe, with 28 and 59% steal time |
| At a viewer | 77; 184 | 211 (1,081) for all viewers | | | The edge's link, steal time, and the surge |
| 99% of a fleet machine's viewers have a part | 184 | 1,736 | 2,359 | 14,155 | The last had 59% steal time |
| 99% of them have joined | 333 | 1,703 | 2,228 | 19,660 | The same machine |
| 99% of them have resumed | 333 | 26,476 | 27,787 | 28,835 | Europe's overload in the surge, which lasted to the end of the run |
| 99% of their seeks have ended | 170 | 29,884 | 30,146 | 31,457 | The same |

So the typical part took 2.7 times the limit. By period and region, each cell has the median fleet machine, the one at 90%, and the last.
A viewer can stall more than once.

| Period | Region, players | Limit | Typical part | Slowest 1% | Stalls |
|---|---|---|---|---|---|
| Steady, 167 to 177 s | Europe, 1,800,000 | 56 | 212, 327, 8,388 | 786, 1,179, 13,631 | 80,693 |
| | Americas, 750,000 | 96 | 180, 245, 262 | 327, 458, 589 | 0 |
| | Asia, 450,000 | 136 | 229, 327, 1,441 | 458, 851, 5,767 | 9,565 |
| The provider's loss, 245 to 250 s | Europe | 105 | 294, 327, 7,864 | 4,718, 5,242, 13,631 | 519,325 |
| | Americas | 145 | 212, 229, 294 | 720, 786, 1,048 | 10,907 |
| | Asia | 185 | 262, 491, 720 | 655, 3,145, 3,932 | 11,160 |
| One provider, 250 to 275 s | Europe | 105 | 196, 229, 7,864 | 2,097, 2,621, 11,534 | 292,448 |
| | Americas | 145 | 196, 212, 245 | 360, 524, 655 | 732 |
| | Asia | 185 | 262, 360, 425 | 458, 2,359, 2,621 | 52,408 |
| The surge, 335 to 345 s | Europe | 56 | **720, 1,310, 13,631** | **9,437, 10,485, 23,068** | **1,782,434** |
| | Americas | 96 | 294, 360, 425 | 1,703, 1,835, 2,883 | 167,954 |
| | Asia | 136 | 327, 425, 851 | 1,310, 3,407, 4,194 | 90,946 |
| Its rest, 345 to 364 s | Europe | 56 | **1,179, 1,703, 11,534** | **9,437, 9,437, 16,777** | **1,479,092** |
| | Americas | 96 | 245, 294, 589 | 425, 917, 3,932 | 50,570 |
| | Asia | 136 | 294, 360, 360 | 458, 917, 917 | 846 |

This limit is 7 ms to the edge, the region's 0, 40 or 80 ms, and half of the 98 ms in which an edge sends a part, or all of them with a provider lost.
The tiers' time follows, as the median machine and the highest in brackets. The first five columns are in % of the machine's CPUs.

| Period | Tier | Computing | The tap | The tunnel and other processes | Stolen | Idle | The tunnel's thread, % | The program's busiest thread, % | Disk busy, % | A connection has unacknowledged data, % | Sent, Mbit/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Steady | Origins | 8 (8) | 2 | 12 (12) | 5 (53) | 74 | 42 (44) | 13 | 4 | 3 | 72 |
| | Shields | 9 (13) | 7 | 18 (21) | 13 (73) | 53 | 57 (70) | 20 | 0 | 9 | 291 |
| | Edges | 18 (28) | | 17 (24) | 14 (58) | 49 | 51 (83) | 28 | 0 | 25 | 799 |
| | Fleet | 28 (47) | | 17 (25) | 12 (58) | 43 | 51 (81) | 38 (73) | 0 | 14 | 182 |
| First 4 s of the provider's loss | Edges | 30 (39) | | 23 (30) | 10 (56) | 36 | **75 (99)** | 48 | 0 | 33 | 1,643 |
| Its last 20 s | Edges | 28 (36) | | 23 (27) | 8 (55) | 40 | 71 (87) | 46 | 0 | 27 | **1,566** |
| Rewind surge | Origins | 14 (14) | 5 | 11 (12) | 47 (51) | 35 | 30 (43) | 16 | 18 | 4 | 117 |
| | Shields | 30 (33) | 18 | 22 (24) | 4 (76) | 24 | **78 (87)** | 31 | 2 | 14 | 415 |
| | Edges | 28 (37) | | 23 (29) | 17 (61) | 34 | **76 (98)** | 36 | 0 | 34 | **649** |
| | Fleet | 42 (59) | | 21 (29) | 11 (57) | 26 | 69 (94) | 58 (86) | 0 | 37 | 124 |

Idle machines wait for the next part. In the surge, the shields' threads also waited for a CPU for 51% of the machine's time.

**The provider's loss.** The median survivor sent 1,566 Mbit/s in its last 20 s, where it had sent 588 at a8889b15. The fleet's steering polls have
changed since then too, so the gain is not that of admission alone.

**Europe was unwell from the start.** Two of its four shields had 70 and 38% steal time, and the other two sent three quarters of its live parts. Before the surge, its edges refused
4.1 million reloads as stale, 70% of them while the edge itself had 40% steal time or more. The other regions' edges refused 17,000.

**The surge became a retry storm.** The taps counted these rewind parts a second, in thousands:

| Shield | Steal time in the surge's first 10 s, % | 335 to 340 s: delivered; refused; reset | 355 to 364 s: delivered; refused; reset |
|---|---|---|---|
| Europe 1 | 76 | 0.3; 8; 55 | 0.4; 0.4; 177 |
| Europe 2 | 3 | 5; 111; 59 | 2; 87; 113 |
| Europe 3 | 4 | 4; 81; 93 | 19; 156; 41 |
| Europe 4 | 24 | 2; 24; 133 | 1; 3; 192 |
| Americas 1 | 5 | 54; 74; 13 | 20; 0.3; 0.1 |
| Asia 1 | 2 | 87; 17; 7 | 13; 0; 0 |

The other regions worked most of the surge off in 5 to 10 s. In Europe about 97% of the fetches stayed useless, also at the two shields with little steal time, whose tunnels were 80 to 85% busy.
Its edges refused about 600,000 reloads a second as stale, with or without steal time of their own, and up to 860,000 requests a second as overloaded. Its responses fell from 21 to 5.6 million a second.
Our reading, which we have not reproduced: edges keep sending rewind fetches that the shields refuse, and their probes wait behind those. The taps and the tunnel
make each refusal dearer than it would be in production.

**A mistake in the method.** Copying the configuration to 256 machines took 63 s, so the first start left no time for the prefill. We stopped every process, erased the data and started again.

## Two tenths at 0.4.0

**The question.** The edge now counts a proxy's viewers and admits by its slowest recent speed, and the event's
players share connections as a proxy's do. Does an edge that gets 25,000 more players within a second keep its own, and refuse nobody while
the load fits? One machine of 32 cores carries a sixth of this load, and has no link that fills.

Each run had 300,000 players, 12 edges with 5 threads, every fault, and machines of 8 vCPUs. Each is void, because one fleet machine with 29% steal time lagged by 25 or 26 ms.
Neither had a violation of P1, P2, P4a, P5 or D1. The second repeats the first with the scheduler's trace and one more change to admission.

| | c4b66b60, for comparison | 7377b9fd | d6560b3b |
|---|---|---|---|
| Fleet machines; threads on each | | 18; 5 | 15; 6 |
| Viewers without a stall, % | 85.1 | 95.1 | 68.7 |
| Parts within 1 s, in the worst 10 s, % | 97.22 | 99.80 | 99.03 |
| P3a; P3b | 8; 76 | 2; 43 | 37; 521 |
| Resuming after an error, p99, ms | 1,917 | 606 | 893 |
| Stored on 2 of 3 origins, ms | 31 | 26 (102) | 22 (135) |
| At half, 90% and all of the edges | | 33 (127), 102 (184), 107 (196) | 45 (169), 105 (237), 113 (266) |
| At a viewer | | 121 (324), or 1.6 times the limit | 139 (434), or 1.8 times |
| A steady edge: computing, other processes, stolen and idle, % | 13, 9, 9, 68 | 11, 7, 2, 79 | 12, 8, 10, 75 |
| It sends, Mbit/s | 794 | 913 | 902 |
| Stalls in the rewind surge | | 9 | 3,527 |

The hosts differed more than the programs, so these columns measure no change. A tenth at a62ee36 had 99.68% without a stall.

**Stalls follow steal time.** For each fleet machine and second, we took the highest steal time of that machine and the edges that it used, in that second and the one before.

| Highest steal time, % | Below 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 or more |
|---|---|---|---|---|---|
| 7377b9fd: share of the seconds, %; stalls | 56; **0** | 23; 707 | 11; 7,019 | 7; 4,918 | 4; 2,490 |
| d6560b3b | 35; **88** | 15; 54 | 13; 331 | 14; 26,359 | 24; 90,161 |

**The failover.** Of the 12 surviving edges in the two runs, 9 took their new players, up to 61,000 in all, with no refusal in the first 5 s. The other 3 had 28 to 47% steal time in the first 4 s.
The worst had 63,600 players. It reported full utilization, shed 344 connections over 9 s, and then had room again. Its threads shed at different times, from 0 to 68 connections
each after 5 s, and a connection cannot move to another thread. The trace counted 36,200 viewers on an edge that had 33,100 players.

**Steering still leaves late edges light.** They ended the join wave at 12,000 to 14,000 players, beside 24,000 to 34,000 in their region. By our reading, that is because the weights follow idle time, which differs little
at 20% utilization. After the provider's loss, two survivors therefore had 60,000 players and the third 28,000.

**Wrong guess.** We started 60 machines, measured their steal time under bursts for 10 or 20 s, and kept the best 42 or 39. That does not last: the machines that voided the runs had shown 2.1 and 0.4%.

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

The typical part reaches a viewer in 1.6 to 1.8 times the limit in a tenth, and in 2.7 times in the whole event. No tier's program took over 30% of its median machine's CPUs, the fleet aside.
The tail is far from the limit, for three reasons.

1. **The rewind surge on shields that are short of capacity.** Refused fetches keep the shields busy, and live reloads are then refused as stale. An edge should send fewer rewind fetches when most of them fail.
2. **Packets.** In the whole event a node's tunnel is typically busier than its busiest thread, and an edge [did not notice](bugs/e30-small-responses-fill-the-link.md) a link that small responses fill.
3. **Steal time.** One slow thread among several hundred voids a run, and in the tenths hardly a viewer stalled without it. A passing run needs dedicated hosts.
