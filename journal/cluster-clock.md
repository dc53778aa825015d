# Where an origin gets the cluster time

## The problem

An origin started its cluster clock at its wall clock, so that the clock included a downtime of all origins. One origin that
started with a wall clock ahead therefore moved the time of all nodes. Gateways learn such a step at different times, so media
that had waited looked older than it was, or a run looked newer than a deletion. In the [simulation](ingest-simulation.md), that made a
standby replay from its start, published a deleted run (seed 1058841), and froze a stream (seed 6051092).

## The options

Only the last one was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Never read the wall clock, and continue from the log | After a power cut of an hour, an idle gateway's clock is an hour ahead, and steps all streams whenever it next sends. A deletion before the gateways return gets too early a time. That breaks the common case to protect the rare one. |
| Let gateways follow the origins down | Media that arrived during the outage would precede media in the log. |
| Make the planner tolerate steps | Every comparison of two arrivals would need to know on which side of the step each gateway was. |
| Ask the peers for their clocks | It leaves out the gateways, which are the only nodes with a clock after an outage of all origins. |
| Take the time from the log, and use the wall clock only if no node has a running clock | Chosen |

## The design

Gateways already write their time to the log, and now an idle leader does too, every 0.4 s. An origin believes the log once a new
time agrees with its wall clock, or once two new times agree with its monotonic clock. Replayed entries and repeated requests do
neither. A leader that has seen no such time for 1.5 s adds the downtime by its wall clock. The log holds the last leader's difference between the two
clocks, so only a jump during the outage matters.

The cost is 2.5 more log entries a second in an idle cluster, and a wait of 1.5 s or more for a deletion or a new gateway after a restart of all origins.

## What remains

A wall clock that jumps while all origins are down, with no gateway that kept the time, still steps the clock. Nothing can tell that
from a longer outage. A recovery from a backup that precedes a jump has the same effect (seeds 7008599 and 10004944).

Such a step made a standby replay 6 s, in either direction of the jump (seeds 10004944 and 20029176). One gateway had dated its media before the
step, and the other got its first time after it. The log cannot infer the step from a gateway's requests, because a delayed request followed by a
punctual one looks the same. But the gateway whose clock is raised knows it. It now reports its latest step, and the planner adds that to the arrival of
the published media when it compares that with another gateway's. It never subtracts one, so a step that is not reported yet can only make a switch skip.
After a step of the log's time, a switch waits up to 3 s for that report. The first version did not, and switched 100 ms too early.

A gateway had a similar fault. It set its clock by its first reply even if it had been paused before reading it, and then dated its
arrivals too early by the pause (seed 6071763). It now skips one reply that took over 0.4 s. It also corrected its spool's
arrival times only in memory, so a second restart brought back the estimates, and a standby replayed 6 s (seed 9011609). The corrections are now stored.
After two crashes without a reply in between, it subtracted only the second downtime, and dated its oldest media too late by the first
(seed 10013103). It now keeps the last five.

A wrong guess: the first version took only the log's time, which trails the leader by one commit. A run that began a few milliseconds after a
deletion then got 409 from a follower, in about one of six runs of a test with real processes. An origin now takes its wall clock if that is within 150 ms of the log.
