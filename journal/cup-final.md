# The cup final on real machines

**Problem.** Run 3 million players against 131 nodes, each on its own machine, through every fault. We
could afford the whole event twice. Both runs failed their targets; `docs/cup-final.md` has their
figures. Every row is one run, and several things changed between rows, so no row isolates one change.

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
two minutes. It attracted arrivals, later carried 2.5 times the mean, and broke P3b. That is not fixed.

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
edges went to another region. The MTU 1500 run had a similar episode at 313 s. We did not find the
trigger. This is the first thing to investigate.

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
