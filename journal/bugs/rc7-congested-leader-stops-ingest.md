# RC7: a leader with a congested link stopped all ingest for 5 to 12 s

Found by a model tester who recorded requests under faults. The leader's outgoing traffic was limited to 1 Mbit/s, and the
other two origins had an intact link.

## Cause

The leader resigned, but that message waited behind its earlier appends. Each of those cancelled the followers' election, and
their election timeout grew with the round trip of the slowest link.

## Fix

The followers apply the leader's own criterion. If both can lead, and the round trips of both to the third origin exceed 100
ms, an fsync and four times their own, they ignore its appends and candidacies, and leave its link out of the election
timeout. In the simulation they have a new leader 1.1 to 1.2 s after the congestion begins, most of which the median of the
round trips needs to rise.
On real processes the slowest upload of four faults took 0.2 to 1.4 s.

## Cost

Two origins in one site with a distant third now have the election timeout of their own link.

## Test

`followers_do_not_wait_for_the_resignation_of_a_congested_leader`.
