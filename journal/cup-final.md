# The cup final on real machines

**Problem.** Run 3 million players against 131 nodes, each on its own machine, through every fault. We
could afford the whole event twice. Both runs failed their targets; [another entry](cup-final-before-0.2.0.md) has their
figures. [The second series](#the-second-series) fixed the causes at a tenth of the size. Every row is one run, and several things changed between rows, so no row isolates one change.

| Run | Commit | Players | On time | Without a stall | Verdict |
|---|---|---|---|---|---|
| A tenth, first | before 54c8576 | 300,000 | | | Void; P3a, P3b and P5b missed |
| A tenth, second | 54c8576 with the three commits up to 0beb732 | 300,000 | 84.8% | 66.4% | Void; P3a, P3b and P5b missed |
| Whole, separate audio | 05a9b36 | 3,000,000 | 61.8% | 19.0% | Failed P2a; times void |
| Whole, muxed audio | e9728db | 3,000,000 | 98.8% | 80.2% | Valid; failed P3a, P3b and P5b |
| MTU 1500, loss, jitter | f2651e1 | 12,000 | 99.5% | 89.5% | Void; P3b missed twice |

## One edge

With all players on one other machine, even 100 full-bitrate viewers stalled (65% without a stall; 4%
of 250), and 25,000 thin ones had 35% on time with 30% of bytes retransmitted. A publication is a burst
of several megabytes, and the link between two machines appears to queue about 3 MB. A 2 Gbit/s token
bucket on the edge did not help. Spreading the players did: from 8 machines 25,000 passed and 50,000
did not; from 16, 50,000 nearly passed. With a connection each, 2,000 passed, and 5,000 had 97.1%
without a stall (and passed once). A 2-hour prefill took 90 s, was prefetched by every node, and
disturbed another stream; it now takes about 10 s and is not prefetched.

## Bottlenecks that only scale showed

**Steering moved viewers off edges that worked.** Lag grew as edges filled, and we first blamed slow
machines and link bursts. The second tenth's report showed 6.4 million moves by 300,000 viewers. An
edge reported to the shields that it does not follow once a second, but a report counted as silent after
800 ms. With two shields an edge follows both, so small tests never saw it. Edges now report every
250 ms, or 450 ms to other regions, and a shield withholds its table after a start or a pause. A scenario
with 6 shields and 1,000 viewers had 541 moves before (on a smaller, overloaded machine) and 0 after.
The second whole run had 1.7 million for 3 million viewers, most of them the provider's return.

**Cold edges stayed empty.** In proportion to idle time, late edges ended the join wave at 0.4 to
0.5 Gbit/s against 1.1 to 1.9. The weight is now also multiplied by the fifth power of the idle fraction.
The busiest edge then carried 1.2 to 1.3 Gbit/s, where an even share is 1.1. This has a cost. In the
second whole run the test network cut one edge off from the players, but not from the shields, for about
two minutes. It attracted arrivals, later carried 2.5 times the mean, and broke P3b. Edges now detect that they are unreachable (1c353b0).

**Edges saw only their CPUs and connections.** Links saturated with the workers 45% busy, which led to
`edge.link_mbit_per_s`. Moves were paced by connections, so 100 times too fast for shared ones; the
viewer count now also follows the request rate.

**A rewind surge of 20% collapsed shields and edges** in the first tenth. Rewind fills are now bounded
(`relay-storms.md`). A surge of 90,000 then made shields shed 3 million rewind requests and no live one.
About 130,000 live viewers still stalled. The tunnel process was at 90 to 97% of a core on the worst edges; we
suspect refused rewinders that change edge and load the 2-hour playlist again, but did not prove it.

**The tunnel is the limit after a provider's loss.** A thin player needs 43 kbit/s, mostly playlists, so
50,000 need 2.2 Gbit/s. The tunnel's single thread reached 97 to 99%. Players timed out and reconnected,
packets rose from 8,000 to 43,000 a second, and some edges fell to 0.4 Gbit/s. Our link setting of 3000
was a wrong guess, taken from the best machine of a smaller run. Clean refusal is therefore not shown.

**The fleet fragmented its connections.** One player's timeout barred a shared connection for good. Before
the provider's loss, 5 of 68 European fleet machines had 80% of the region's stalls, and one that we
examined sent 23,000 packets a second instead of 8,000. A connection is now reused once it has input,
fullest first. Groups also share connections, and standbys no longer share with active players, which had
bypassed admission.

**Returning to a cold, distant connection.** After the partition healed, both Asian shields moved all
tracks to a new origin connection in slow start, were overtaken by a hedge, and tried the other two cold
origins in turn. About 90,000 viewers stalled. Since 512be86 the change overlaps. In the next run about
63,000 still stalled just after the heal, and 81,000 at 258 s, when both shields fell behind and their
edges went to another region. The MTU 1500 run had a similar episode at 313 s. [Long paths](relay-long-paths.md)
has the trigger, which we found later.

**A cold start of everything sheds.** The second whole run's refusals outside a declared overload came
from the Asian shields, at the start of the partition and when every cache restarted for the audit. We
left them counted. That build also had an admission regression, fixed in 9d421bf.

**The evidence.** Delta encoding brought an undisturbed process's history to 0.36 MB; in the first tenth
they averaged 1.3 MB. With 72 edges per process the whole run still wrote 122 MB, against a target of 50.
Checking the 305 MB of the first whole run took four minutes, so files are now read in parallel.

## Parameters that we changed, and why

| Change | Reason |
|---|---|
| Rewind surge from 20% to 3%, outside the gates, as a declared overload | 3% is the workload's share of rewinders, and already overloads the shields. 20% was not run again here. |
| The provider's loss is a declared overload of the other provider | Excess viewers may be refused. |
| 365 s instead of 380, with the surge last | Machine time, and a collapse in the surge cannot spoil the other faults. |
| Edges from 4 to 6 vCPUs; about 5,000 players per fleet thread instead of 9,400 | The tunnel takes over a core, and a response cost the fleet 7 µs instead of 3.6 over loopback. |
| Muxed audio in the second whole run | It halves the traffic, so that one provider fits the tunnel. It is an easier test, so the improvement is not due to the fixes alone. |
| 1,000 players per edge and a smaller second stream at MTU 1500 | A machine then sends a few hundred Mbit/s at most. |

The power cut and the partition came 13 s late in the second whole run. In the MTU 1500 run we scheduled
them far too late: the power cut fell into the rewind surge, and the partition after the players had left.

## The second series

The surge was a fifth of the audience again, audio was separate, and every machine logged its counters each
second. One region with 2 edges has the same load per edge for a quarter of the cost, so we began there. The
programs were built before rebasing, so most are a commit plus the change of a later one.

| Run | Program | Edge vCPUs, threads | On time | Without a stall | Resume p99 | Violations |
|---|---|---|---|---|---|---|
| One region, 50,000 players | 827a1f8 | 6, 3 | 99.18% | 68.2% | 1.7 s | P3a 42, P3b 7, P5b 136 |
| One region, MTU 1500, 2,000 players | b2baeb4 | 2, 1 | 100% | 100% | 0.3 s | D1 11 |
| Tenth 1 | 08fea50 + 8b2d233 | 5, 3 | 99.52% | 91.6% with the rewinders | 5.5 s | P3a 94, P3b 16 |
| One region, 50,000 players | eaf5486 + 14d8897 | 8, 5 | 100.00% | 100.00% | 0.9 s | P5a 1 |
| Tenth 2 | ee5de35 + 14d8897 | 8, 5 | 99.71% | 94.6% | 1.7 s | P3a 15, P3b 32 |
| Tenth 3, void at 33 ms | 307bae0 + da13853, a18bc45 | 8, 5 | 99.42% | 94.9% | 2.5 s | P3a 6, P3b 42 |
| Tenth 4 | 05e5953 without 0032c65 | 8, 5 | 99.99% | 99.90% | 2.2 s | none |
| MTU 1500, 24,000 players | 05e5953 + ccd3f0f | 4, 2 | 100.00% | 99.84% | 0.5 s | none |
| Tenth 5 | c9fb52f | 8, 5 | 99.98% | 99.75% | 2.1 s | P3b 1 |

Tenths 4 and 5 are runs A and B in the docs. In no tenth did a judged viewer stall before the provider's loss.

**Whole playlists after a failover.** Half of the moved players drop their directives, so each surviving edge
owed about 11,000 whole 2-hour playlists within 50 ms. Shared connections make this far more abrupt than 25,000
handshakes would. The workers were half idle, but the tunnel's queue overflowed, and the edge's own viewers
waited for retransmissions.

| Change | Live viewers on surviving edges who stalled in the first 3 s |
|---|---|
| None (one region) | 2,341 of 40,000 |
| The playlist shrunk from 23.7 to 10.5 kB (tenth 1) | 6,100 of 240,000 |
| More edge threads, and twice the fleet machines (tenth 2) | 8,500 |
| The burst spread at random over 500 ms (tenth 3, `experiments/edge-variants/spread-playlists.patch`) | 12,200 |
| **A quarter of the link for such playlists, and 503 for the excess (tenth 4)** | 232 |
| **The same, but no 503 on an established connection (tenth 5)** | 533 |

The second run of one region had only 2 such stalls, and misled us into thinking that threads were the limit.
A slow machine has about 100 MB/s to spare and needs over a second for the burst, so no delay that fits into
the 1 s of the resume gate can help. We chose the edge's own viewers and miss that gate. Tenth 4 also had less
steal time than 2 and 3, so its gain is not from the change alone. DEFLATE with a 1 KiB window and blocks of 256
segments would save another 24% of the playlist; we did not build it.

The last row protects players that reload whole playlists all the time. In that run one edge refused nothing, sent
its whole burst, and broke P3b once. Its moved players arrived on established connections, which rose only from 503 to 511. Counting
plain reloads per connection could tell them from a player's periodic ones; we did not try it.

**The rewind surge had three limits.** At 160 ms, 256 fills at a time allowed 1,500 parts a second; with more
small fills an edge reached 6,000. The relay's queue then held 2 s of work, and refusals at 850 ms arrived after
1,000 to 1,110 ms, so both now expire earlier. Last, each refusal and each old segment was a write of its own:
packets rose from 8,000 to 30,000 a second, and 4,600 live viewers stalled in tenth 2. With rewinds on the 50 ms
timer, and playlists paced, 4 stalled in tenth 3 and none in tenth 4. The packet rate hardly fell, so our explanation is
incomplete; the refusals fell from 800,000 to 200,000. The taps cost more CPU time per fetch than the nodes.

**The 442 gaps** of the first whole run were the server's fault, through overload. The fleet reports P2a when a
viewer's next segment has left the 30 s playlist, and saturated links had delayed viewers that long. That run's
histories are gone, so this rests on the earlier finding and on reading the rule. No run of this series had a gap.
A viewer whom every edge refuses for about 30 s would still have one.

**Mistakes in the method.** In tenth 1 we set the clocks after the fleet had started, and it keeps its own time
base. That gave 12,760 false reports of parts named too early; the row is judged with 60 ms of clock error for P3.
Its power cut and partition came 8 s late. It was also the only run whose gates included the rewinders. We took
them out again, because the surge is a real overload and rewinds are shed by design. From tenth 3 to 4 the fleet
went from 92 machines to 66 larger ones, since a single starved thread voids a run.

## The collapse of the third whole run

**Problem.** The whole event collapsed at the provider's loss. Each machine's network was one user-space thread, which stayed over 90% busy while
an edge's requests fell from 400,000 to 80,000 a second. The edge's own threads were 30% busy. Up to 100 players share a packet, but only while
they are in step. After a timeout, or the fallback to whole segments, each sends its own. Real players share nothing, so that amplification is the fleet's.
In Europe the edges' probes also waited in the full tunnel, and each edge refused about 20,000 reloads a second as stale.

To reproduce it, 5,000 players on 12 threads played from 4 edges, of which 2 were killed. Each survivor had an `htb` class for both directions, with 21,000
bytes of overhead for each packet. That link all but stopped for 2.5 s after the loss. Each figure is one run, near the tipping point.

| Fleet | Packets/s before the loss | At 330 Mbit/s | At 270 Mbit/s, players who fell back to segments |
|---|---|---|---|
| A phase of steering polls for each 4,096 slots, on a 500 ms grid | 450 to 530 | Never recovered | 80% |
| **One phase for each edge and thread, once a second** | 370 to 480 | Recovered after 8 s | 4% |
| That, and Nagle's algorithm (`experiments/fleet-nagle.patch`) | 380 to 480 | Recovered after 7 s | 95% |

Nagle's algorithm halved the median lag on a link that was only just full, and we expected it to end the collapse. But it adds up to a round trip to each
request, and a player that loads one part at a time stalls once a request takes 333 ms. It was preloaded as a library for these runs.

Polls are not the main cost in steady play. Edges of the event with 650 and with 1,160 connections had equally busy tunnels, and bytes explain about 60% of the load.

**The checker** took over 4 minutes for that run's 16 million transfers, because each edge scanned them all. They are now indexed by client.

**Resuming (R49).** With Brotli, 14,500 players on a link that is 70% full resumed in 0.67 to 0.77 s at p99 in three runs, instead of 1.95. But 0.1 to 0.9% stalled.
With viewers who had joined over two hours (`bench/provider-loss.toml`), five valid runs took 0.84, 0.84, 0.96, 1.18 and 2.0 s, and 1.7 to 16% stalled. Rendering
the playlists is not the cost. They fill the link for about 0.8 s, although they add only about 0.25 s of work. By our reading of the scheduler, the newest
connections then wait for that whole period, and a player without hints needs two such turns. Serving them first in the next round was not tried.
