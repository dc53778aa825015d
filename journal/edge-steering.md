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

| Scenario | First ramp | Join p50 then | Ramp now |
|---|---|---|---|
| `steer-and-drain` | 3,000 viewers in 4 s on four threads | 0.7 to 1.4 s; one run of four also broke P3b during the ramp, by one part | 10 s |
| `stale-edge` | 2,000 viewers in 2 s on two threads | 2.0 s | 1,600 viewers in 5 s |

So 190 steered joins a second per thread were too many on a machine shared with the fleet.

`provider-failover` and `stale-edge` first showed 1.7% and 1.9% of healthy viewers stalling. In the second,
22 of them stalled while every judged viewer was on the failed provider. The fleet had counted a stall
that began before its silence timeout as a healthy viewer's; da6b610 corrected that.
