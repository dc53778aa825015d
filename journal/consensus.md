# The replicated log: openraft or a protocol for three

## Problem

The log has three requirements that pull against each other.

1. No single fault may delay an acknowledgement by over 250 ms.
2. A 200 ms fsync may cost time, but not liveness.
3. A replica can return with an empty, old or corrupt disk, and cannot tell.

The project prefers a library, so openraft 0.10.2 was the default choice.

## Options

The choice was made from an earlier evaluation of openraft, in which no setting met both 1 and 2.
`experiments/openraft` (commit 8821f1f) repeated that afterwards, with pre-vote and the quorum-loss
probe on, under the faults of our own simulation. Virtual time, 40 trials a cell, median/maximum in ms
from the fault of the leader to the next commit. "None" is no commit within 10 s, in all 40 trials.
The openraft client reaches the leader at no cost; ours forwards from a follower and also reads.

| Fault | fsync, round trip | openraft 20/60/90 | openraft 50/150/300 | Ours |
|---|---|---|---|---|
| Cut both ways | 2, 2 | 181/197 | 511/599 | 131/140 |
| | 5, 2 | 201/214 | 534/618 | 135/147 |
| | 50, 2 | None | 814/931 | 260/267 |
| | 200, 2 | None | None | 713/782 |
| | 2, 40 | **355/371** | 693/760 | 438/447 |
| Sends, but receives nothing | 2, 2 | 193/211 | 538/646 | 134/143 |
| | 5, 2 | 209/227 | 551/622 | 141/149 |
| | 50, 2 | None | 856/944 | 310/317 |
| | 200, 2 | None | None | 904/917 |
| Its disk hangs | 2, 2 | **6/6** | **6/6** | 132/132 |
| | 200, 2 | **204/204** | **204/204** | 1518/1691 |

openraft meets 250 ms on a fast disk, and wins in two places. Our timeout grows with the round trip,
which costs about 80 ms at 40 ms. And we need the leader's own fsync (see below), so a hung disk costs
an election. But its fast setting stops for good at a 50 ms fsync, and its default at 200 ms.

Requirement 3 would have needed a layer around it: block votes until validated, then a fresh
identifier, a learner and a membership change. That layer was not built, so its size is unknown. Ours
is about 1,800 lines with its disk format, has no membership change, and performs no I/O, so the
simulation runs the real code.

## Design

**Term `t` belongs to replica `t % 3`.** A term has one candidate, so votes cannot split, and a
candidate never has to give up and start a new term. That is what makes a slow disk harmless: in Raft,
the election timer restarts the campaign before the vote is synced.

**Every start is treated as a lost disk.** The replica asks both peers for their term and last entry,
adopts the highest term, and votes only for logs that reach both reports. So a corrupt log needs no
repair logic: it is cut at the first bad frame, and becomes an old disk.

The price is that a restart while another origin is down needs `livetier recover`. We looked for a way
to prove a disk current. Inode numbers and birth times miss a restore in place or from a block
snapshot. A counter in tmpfs would work within one boot, but puts state outside `data_dir`. Neither
was built.

Could a restart go on with one report, in some cases? Let A restart while C is down, and B answer. A and C may
have committed entries that B never saw, and A's disk may be from before them. To A and B that is identical to a
history without those entries, so no rule on their states is safe, with one exception: B has led without a
break since before A stopped, as every quorum includes the leader. But B cannot know that A and C did not elect
C meanwhile, short of a lease on clocks, which a paused VM breaks. A marker of clean shutdown is restored with the old disk.
So the wait stays, except where [a position in tmpfs](bugs/c8-restart-beside-a-lost-origin.md), added later, proves the disk.

**The quorum always includes the leader.** Otherwise a follower confirms an entry and loses its disk,
the other follower reports before it receives the entry, and the leader commits on both confirmations
and crashes before its own fsync. No report then covers a committed entry. This was found on paper,
and the simulation finds it at seed 65 when the rule is removed.

**A read takes one round trip on any replica,** since the leader and one follower are a quorum.

**The clock stops while the process does.** A step counts as at most 20 ms, so a replica that was
paused or starved does not blame its peers. The round trip estimate ignores its two slowest intervals,
because a resumed peer answers all its queued pings at once.

What each mechanism gains alone (`bench/origin/mutate_consensus.py`, maximum of 40 trials):

| Mechanism | Case | With | Without |
|---|---|---|---|
| The leader announces that it steps down | Planned stop | 36 ms | 140 ms |
| Detour through the third replica | One link cut, requests to all three | 105 ms | No progress in 20 s |
| A leader with the slowest disk steps down | Hung disk, other fsyncs 10 ms | 196 ms | No progress in 20 s |
| The timeout grows with the round trip | Crash, 400 ms round trip | 3.3 s | No progress in 20 s |

## What the simulation found

The first 1,000 seeds passed at the first attempt, which proved little. Two further checks followed.

**More seeds.** 3 of about 32,000 made no progress (16411, 36437, 49669). Two replicas with slow disks
took turns: each got the vote of the fast third, fell silent during its own fsync, and was replaced by
the other. The guess that owned terms make liveness independent of the fsync time was wrong. Now a
replica without a leader waits two of its own fsync times longer.

That fix made seed 718 fail, by exposing a worse bug. A candidate that had its quorum still timed out
for lack of replies, so a replica with the slowest disk and the only complete log could never win.
Random fsync times had hidden it. It now has a scripted test, which fails without the fix. After both
fixes, seeds 0 to 99,999 pass (commit 1f236ff), with 120 faults and 452 commits a schedule on average.

**Removing rules.** Of 13 safety rules removed one at a time, the random schedules caught 11, all
within 200 seeds. They missed a commit of an earlier term's entry by counting, and a forgotten term.
Both need one exact message order, and now have scripted tests.

This simulation covers the log only. [Another](origin-simulation.md) runs whole origins.

## Real processes

`cargo bench --bench origin -- gaps`, 8 idle vCPUs, 10 trials: the slowest acknowledgement after each
fault, as minimum/median/maximum in ms.

| Fault | Leader | Follower |
|---|---|---|
| SIGKILL | 92/101/116 | 7/8/10 |
| SIGSTOP | 90/104/114 | 7/9/12 |
| Cut both ways | 91/104/111 | 7/7/9 |
| Outgoing cut | 97/107/113 | 7/8/11 |
| Incoming cut | 93/104/117 | 7/8/15 |
| fsync fails | 7/9/10 | 7/8/10 |
| SIGTERM | 6/7/9 | 7/8/16 |

An earlier run of 4 trials on a busy disk had maxima of 115 and 18 ms. Under players, with the hedging
publisher, three seeds each of `origin-failover`, `origin-disks` and `origin-loss` had no stall and no
violation; the slowest acknowledgements were 93, 35 and 101 ms. A fourth schedule gave the leader a
200 ms fsync, 5% of a CPU, corrupt files, a 6 s cut and a 5 s pause: 130, 118 and 156 ms.

A shorter timeout was not tried. 100 ms leaves half the budget unused, and five heartbeats are
little enough on a busy machine.
