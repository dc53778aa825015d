# Rewinds by segment, shed only at the shields

The first three sections are reconstructed from the commits that they name. Those recorded few numbers, and no change was measured alone.

## Problem

6,000 rewinders caused 45,000 fetches of single parts. A distant edge was capped near 13,500 a second, and a shield spent a core on 7,000 misses.
An edge also had three queues for rewinds, each with its own timeout. It refused requests that no shield had shed ([E9](bugs/e9-scattered-rewinds.md),
[J5](bugs/j5-timeouts-do-not-nest.md)), and sent those of viewers who had left ([R45](bugs/r45-refusals-after-overload.md)). Audio waited behind large
segments ([S32](bugs/s32-large-segment-waits-at-origin.md)).

## Design (91603696)

An edge forwards each miss at once, with one request for a segment's missing parts. Each part keeps its own fill, so collapsing, resumption and the
rule of one origin fetch did not change. Only a shield refuses. It sends responses by slices, earliest deadline first, and so refuses what it cannot
carry in real time. [Between tiers](../docs/relay.md#overload) has the details.

## What had to follow

| Commit | Failure | Change |
|---|---|---|
| 5adb68af | A server saw only its own socket, so rewinds from one shield starved live parts from another ([J4](bugs/j4-live-has-no-precedence.md)). | The receiver asks all upstreams for a pause, in its probes. |
| 103e1f39 | During a pause, full slices from two shields exceeded the spare rate of a slow link. | Slices of 4 KiB |
| 9ca125f0 | A window of 256 KiB for each shield delayed live parts by over a second. | The window is 40 ms of the recent rate. |
| a976229b | Seeks within the live window loaded a link like rewinds. | Joins are fetched and paused alike. |
| decfe47b | Refusing 1,200 requests a second took half of the goodput of a shield that was short of CPU time. | An edge throttles while all of its shields shed. |
| 6f6026d9 | With 180 extra parts a second, three edges left a capped link 23% idle. | 300 |
| 9e42ede1 | A started part kept a cancelled request open, so its other parts arrived twice. | The last reader cancels the whole request. |

## Regressions of this design

- **T20: one unreadable part failed its whole request,** and with it every viewer of the other parts. A refusal does not say which part caused it. A
  distinct status would not have been enough, because a reset discards the earlier parts that HTTP/2 still buffers. Each part of a refused request is now retried alone, once, outside the budget.
- **S36: late rewinds kept the window for the origins' link full,** so joins were refused. A separate window for joins failed: rewinds no longer made room for them,
  and refusals lasted over 2 s beyond the overload. Joins now ignore the rewinds in that window, but still count against them.
- **S36: a video that exceeded its link was always late,** and so preceded its own audio. Forgiving the lateness that a response would have had alone failed: 31 of 50
  large requests then started on a link that carried none in real time, instead of 2. A request with a sixteenth of the bitrate in service now counts as a join.
  That must not apply to the disk, where a thin part costs a whole read: the goodput of `shield-overload-disk` fell from 237 to 139 Mbit/s.

## The bytes that a pause cannot hold back

With the ladder at half of an edge's link, 35% of the live viewers never stalled, and the scenario had been lowered to a third. By the sizes of the buffers, each of the two
connections for rewinds had about 350 kB beyond the shield's window: in TLS, in the socket, and at the bottleneck. A key frame of 833 kB needs that link for 410 ms, and shared it with those bytes.

| Option | Outcome |
|---|---|
| Smaller socket and TLS buffers | Not built. The queue at the bottleneck remains, and fast links pay in wakeups. |
| The edge shrinks its HTTP/2 window | Not built. Credit cannot be revoked, and a long path needs megabytes of it before any pause. |
| A rate limit that falls at each pause | Not built. On this link every part causes a pause, so it says nothing about the rewinds. |
| **A slice keeps its share of the window until a later ping is answered** | Lag p99 fell from 885 to 496 ms, and no viewer stalled. Goodput stayed at 15.7 Mbit/s. |

It applies only after a recent pause, below 50 Mbit/s and within 20 ms, because the window would limit any other connection's rate. So rewinds from an origin, or from another region, still have those bytes.
