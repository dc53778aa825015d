# Content steering from the edges

## Problem

Viewers must move between providers without a stall, and there must be no steering service to fail. So
a viewer's pathways travel in its steering URL, every choice is a weighted rendezvous hash, and any edge
answers. Runs are on an idle 8 vCPU AMD EPYC VM unless stated.

## Which pathway to poll

`experiments/edge-variants/polling.toml` at e0ccd7a: one provider goes silent, and the players' own
timeout is 10 s, so only steering moves them. Seeds 1 to 3.

| Polled pathway | Lag p99, ms | Parts on time in the worst 10 s, % |
|---|---|---|
| standby | 1,065, 1,032, 1,409 | 97.8, 98.0, 95.7 |
| active | 3,113, 3,015, 3,015 | 84.6, 87.0, 87.4 |

The active figure is flattered: the fleet polls the other host after a 2 s timeout, which a stock player
need not do. The standby won, at the price of a second connection for every viewer. Most of the silent
provider's viewers stall either way, so a player needs its own short timeout too.

## Pacing planned moves

The first version applied new weights at each viewer's next poll, and spread only the return to a
recovered edge, over a fixed 5 s. In `scenarios/steer-and-drain.toml`, moving 3,000 viewers to two edge
threads within one TTL stalled 39% of them (one run, on 10 cores beside builds): a join cost about 1.3 ms
of CPU, so that is 4 s of work.

A fixed spread would slow a small audience for nothing and still be too fast for a large one. A due move
now happens with probability 400 × the target's idle cores / the source's viewers. That needs no state and
slows as the target fills. No viewer stalled in any of the ten runs since. Behind a multiplexing proxy
the count of connections was 100 times too low, so the count is now at least the request rate over 12.

## Changes to scenarios after they failed

A steered join takes three handshakes: the first URL, the pathway and the standby. Two scenarios first
had opening ramps that were a test of that, and missed the join gates before their first fault.

| Scenario | First ramp | Join p50 then | Changed to |
|---|---|---|---|
| `steer-and-drain` | 3,000 viewers in 4 s on four threads | 0.7 to 1.4 s; one run of four also broke P3b during the ramp, by one part | 10 s |
| `stale-edge` | 2,000 viewers in 2 s on two threads | 2.0 s | 1,600 viewers in 5 s |

Both are now restored. The guess was that handshakes starved behind delivery, but they had 15 to 20% of
the thread throughout. The machine was saturated instead (2 to 4% idle), and a profile put about a sixth
of the fleet's and harness's samples in P-384: the authority's key had the library's default curve.

| Build and placement | `stale-edge`, join p50, ms (limit 500) | `steer-and-drain`, join p50, ms |
|---|---|---|
| P-384 authority | 1,409, 1,294 | |
| P-256 authority (3ae7c1f), same VM; two of the four runs pinned | 377, 233, 254, 252 | |
| 3aa7a9d, not pinned, three VMs | **598, 549, 639** | **582**, 162, 299 (void, **7% stalled**) |
| ad28dda, edges pinned, two other VMs | 36, 186, 35 | 33, 219, 231 |

In the third row every process, origins included, used up to 50% more CPU than in the second, and the
VMs had lost 90 to 370 s to steal time. In the ramp of `steer-and-drain` the busiest edge got 0.64 of a
core. The last row changes both the placement and the machines, so it does not show what pinning gains:
its three figures under 40 ms are from a VM that was twice as fast. These ramps need most of 8 vCPUs.

The P3b violation did not recur in those runs, and is not explained. Playlists trailed by up to 3
parts, which is the limit.

`provider-failover` and `stale-edge` first showed 1.7% and 1.9% of healthy viewers stalling. In the second,
22 of them stalled while every judged viewer was on the failed provider. The fleet had counted a stall
that began before its silence timeout as a healthy viewer's; da6b610 corrected that.

## An edge that viewers cannot reach

In the cup final one edge was cut off from the players, but not from the shields. It looked idle, so it
was assigned most arrivals. They failed over, returned when it healed, and gave it 2.5 times the mean.

| Option | Outcome |
|---|---|
| Count the failovers that steering requests reveal | Not built: any client could take an edge out of steering. |
| Let a weight grow only with the edge's own traffic | Not built: no effect with one edge per provider, and standbys stay dead. |
| Treat an edge without requests as down | Not built: a cold edge would never get a viewer. |
| **Send a silent edge 5 steering polls a second, and let it notice that none arrives** | `Unreachable` 3.7 s after the cut, and `Accepting` 0.1 s after it healed |

An edge that only some viewers can reach passes the probes. So viewers whose edge still serves them are
also not moved to an edge with over 1.25 times its provider's mean. That rule has a unit test, but no scenario.

The first version of `scenarios/unreachable-edge.toml` gated the arrivals' join time, and the old edge passed
it: a viewer whose edge fails is judged apart. The arrivals now have no failover of their own. In one run
each, 759 of 1,000 joined with the old edge, and all with the new.

## A thousand edges

With 1,000 edges in the configuration and 12 of them running, an idle edge took 7.5% of a core, against 3.2% with 120. The
causes, and what each needed:

| Cause | Growth | Change |
|---|---|---|
| The directory was rebuilt every 50 ms, with every URL formatted and a linear search of the table for each edge | Quadratic | URLs are formatted when a port or the configuration changes, and the directory is rebuilt only when an input has changed. |
| A shield sent the whole table, at an interval of 10 ms for each entry to bound the traffic | Above 500 edges in a region the interval passed the table's lifetime of 5 s. Dead edges then counted as accepting. | Each probe stream gets the changes since its last update. |
| A steering request hashed every host of every provider, although nearly all viewers stay where they are | Linear, once a second for each viewer | Hosts are hashed only for a viewer that needs a new one. This was found by reading, and not measured alone. |

Changes alone do not bound the traffic, because the number of viewers of every edge changes all the time. So a report has
two halves. The status, which has the availability, is always sent, and rarely changes. Changed loads get 64 entries of
about 12 bytes in each update. The first design took the oldest changes first. It was dropped on paper: an entry that changes
in every report keeps moving to the end of that order, and can starve. Loads now take turns by index, so with 1,000 edges in one
region a load is at most 3.2 s old.

The shield decides that an edge is silent, at the moment when it builds an update. That needs no timer, and it replaces the
age in each entry, which made every entry change. An update scans all entries once, which is about a million comparisons a second
for a shield with 250 edges among 1,000. An index of versions would avoid that, and was not worth its code.

Two older gaps showed up on the way. A shield withholds its table for 3 s after a restart, during which its edges learnt of no
failure. They now ask their second shield after 500 ms. And an edge that had lost all shields assumed that every other edge
accepts viewers. It now prefers those that did in its last table.

| 12 running edges, one run each on a busy machine | 120 configured | 1,000 configured |
|---|---|---|
| c4b66b60: an idle edge's CPU time, and the time until a killed edge left steering | 3.2%, 1.09 s | 7.5%, 0.90 s |
| With these changes | 2.3%, 0.77 s | 2.3%, 0.81 s, in a debug build |

A release build showed 1.8% for the last cell, but shared its one core with a test suite, which voided that run's players.

The run with 1,000 processes failed: 32 vCPUs were saturated at about 640 edges, with a run queue of 200 to 340. What stands in the
way is a constant, and not growth. At 120 edges an idle edge takes 2.9% of a core, and costs the 8 shields 1.8% together, so 1,000
need about 47 cores. By count, an edge sends 37 probes a second and its threads have three timers of 50 ms; they were not
profiled. The next step is to probe the shields that an edge does not follow less often, which first needs the load reports to
reach those shields by another way.
