# Live parts over 160 ms of real TCP

## Problem

In the whole event, 62% of the viewers 160 ms from the origins stalled, some of them between faults. The
harness never showed it, because its links delay bytes in a proxy and have no congestion control.

We repeated one region at 827a1f8: 2 edges and 50,000 players on 28 machines, with `ss -ti` every second and
the relay's debug log. 68.2% never stalled. The logs gave three causes.

1. **BBR's PROBE_RTT.** Every 20 s or more, a live connection from an origin had `cwnd:4`, with up to
   617 kB unsent. The kernel keeps that state for 200 ms and a round trip. Records travel on another
   connection, so edges knew of a part that their shield did not have.
2. **Edges blamed the wrong node.** An edge hedged after 120 ms, and penalized its shield when the sibling
   won. At 322.8 s one edge penalized the first shield, and at 325.0 s the second. It then cancelled working
   fetches for four remote shields in turn, each in slow start. Parts were 1.2 s late, and 2,304 viewers stalled.
3. **A partition met only cold connections.** Detection took 330 ms and the first answer from the third
   region 250 ms more, and then slow start began. Parts were 1.6 s late, and 8,179 viewers stalled.

Wrong guesses: slow start after idle, which BBR does not do and the packaged settings turn off; and HTTP/2
windows, which are 4 MiB against a burst of 1.6 MB.

## Options

A player has about three round trips to spare, and detection with one request uses them all. Only the last
option was built; the others were rejected by that calculation.

| Option | Assessment |
|---|---|
| CUBIC between the tiers | No PROBE_RTT, but the usual formula gives about 3 Mbit/s at 160 ms and 0.1% loss. The ladder needs 19. |
| Restart BBR every few seconds with `TCP_CONGESTION` | Depends on kernel internals, and does nothing for loss or a partition. |
| Warm the standbys with padding | Removes slow start, but leaves 440 ms for detection and the request. |
| **Always fetch from a local and a remote peer too** | Nothing has to be detected. A distant shield receives each stream three times: 57 Mbit/s instead of 19. Origin traffic is unchanged. |

[Hedging](relay-hedging.md) rejected double fetches for edges, which are many and near their shields.
Distant shields are few.

## Results

| Simulation, worst delay of a part | Before | After |
|---|---|---|
| A node killed | 142 to 157 ms | 51 ms |
| A node rate-capped | 142 to 157 ms | **300 ms** |
| A node that receives nothing | 142 to 157 ms | **266 ms** |
| Both shields of a region silent | 484 ms | 488 ms |

A slow shield in a distant region is now left later, because an edge first allows it one retransmission.

On real machines, a run at b2baeb4 with 2,000 players at 160 ms, MTU 1500, 0.1% loss and full-size parts had no
stall. [The cup final](cup-final.md) has the larger runs. Redundancy and the edge's longer wait were measured
together there; `tests/simulation/long_paths.rs` tests each.

## What failed on the way

- **Corruption was blamed on the wrong origin.** A peer relays bytes before it has verified them, so a corrupt
  origin spoiled both shields' fills, and the honest origin was penalized. Three seeds were 678 ms late. A fill
  with a peer's bytes now penalizes nobody, and its retry has one source. The worst delay is 521 ms.
- **Redundancy would hide a slow origin,** which also serves the rewinds. So an overtaken fetch runs to its end,
  and counts as slow after four round trips.
- **That penalized origins for single stalls,** about 25 times in six minutes at one shield, and each move went to
  a cold connection. Lag reached 721 ms. A long path must now be slow for 600 ms.
- **A hedge to another region ran beside the local fetch.** That broke D1 11 times in a cold start. An edge now
  keeps one fetch, and stays longer with a local shield that is still sending.
- **A new connection looked silent for 170 ms,** and a starting shield fetched one part from two origins. It now
  waits four times as long during the first ten round trips. The simulation has a test for this case, but we did
  not confirm that it fails without the change.
