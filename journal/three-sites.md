# Origins in three sites

## Problem

With round trips of 80, 160 and 160 ms, an acknowledgement took 189 ms at p50 and 480 ms at p99 with the leader beside
the publisher, because bytes and log committed one after the other. With the leader 160 ms away, `publish` fell 13 s behind.
The roofline is one round trip to the nearest other origin, 80 ms, plus the fsyncs and the transfer.

## Options for one round trip

The first two were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| A follower confirms an entry only once it has the bytes | One slow transfer blocks the log for all streams. Cancelling such an entry needs a second decision that survives elections. |
| Commit a staged record beside the bytes, and confirm it later | A recovery must decide each staged record with one origin down, and reads must wait for it. Viewers still get the part after two round trips. |
| **The nearest other origin leads, and proposes the command when it has synced the second copy** | No rule of the log or of the bytes changes. The proposal travels with the bytes, and the entry with their confirmation. |

The chosen design has three pieces, and needs all of them. Each was removed alone in the origins' simulation, in virtual time.

| Variant | An acknowledgement |
|---|---|
| All three | Under 115 ms in 50 of 50 uploads |
| The receiving origin proposes, after the write | 171 ms |
| A follower waits for the leader's commit index | 176 ms |
| Leadership does not move | By reasoning, 160 ms if the receiver or the distant origin leads |
| The transfer to the leader stalls: with, and without, the fallback to the third copy | Under 280 ms; 634 ms |

A follower that commits first makes the leader's commit index too low for a read. Reads therefore wait for the index that the leader
has announced as synced, and so depend on disks. That is why nothing is announced, and nothing delegated, below a round trip of 20 ms.

The best leader is not the origin beside the encoder, which was the first guess. Only the selected encoder's uploads count,
or a standby would make two leaders equally good.

## TCP

Single runs with packet links and real-size parts. Times are in ms.

| Build | No loss: p50, p99, maximum | 2% loss: p50, p99, maximum | Viewers without a stall at 2% |
|---|---|---|---|
| One round trip | 93, 283, 287 and 94, 143, 274 | 254, 778, 1,262 | 27% |
| And BBR restarted every 500 ms on all sockets, from outside | | 223, 680, 1,065 | 90% |
| Instead, restarts of the control connection, and two alternating connections for parts | | 201, 606, 983 and 223, 565, 942 | 73% and 67% |
| And the client compares origins by their fastest probe | 94, 110, 122 | 199, 397, 479 | 100% |

- **PROBE_RTT.** `ss` showed a window of 4 packets on the control connection at the time of a slow acknowledgement. It is never idle,
  so BBR throttles it for 200 ms every 10 s. A restart every 5 s postpones that. The tail without loss is this change's gain.
- **A falling estimate.** At 2% loss, BBR's estimate for the parts fell from 148 to about 40 Mbit/s, twice the bitrate. Restarts on a timer
  left spikes of 1 s, probably because a restart during a recovery forgets the window. Only an idle connection is restarted now.
- **A wrong guess.** The remaining spikes looked like TCP, but were the client's. It preferred the winner of one race of reads, so one retransmission moved
  the uploads to another site, over a cold connection.

Reno is no option for the control connection, which carries 140 kB/s. Sending each message on two connections would hide its losses, and was not tried.

## A distant publisher

`publish` sends a track's overdue parts of one segment as a batch. At 300 ms from every origin, an acknowledgement takes 397 ms and a part lasts
333 ms. The lag stayed at 533 ms at p50 and 918 ms at p99. One of 30 viewers stalled for 30 ms, so `sites-distant-publisher` missed that gate. reqwest
does not expose its socket, which then kept the host's TCP settings. The client now uses hyper with a connector of its own; that run was not repeated.

## Elections

The timeout was 100 ms plus three round trips. Heartbeats are pipelined, so it now counts the median round trip 1.5 times, and only the variation
three times. At 160 ms that is 340 instead of 580 ms. In virtual time, requests resume 993 ms after the loss of the leader's site.
At 400 ms they take 2.3 s, and edges still refuse requests. A pre-vote, a vote and a first commit take three round trips whatever the timeout.

## The loss of a site

The first runs paused for 4.0 and 4.1 s. The harness's tap had refused the standby gateway's probes, so it uploaded to the site that was then lost.
Its requests paused for over 600 ms, which the planner takes for an outage of the origins, and then awaits the other gateway for 3 s.
By the same rule, the loss of a site that has both the active encoder and the leader should pause for about 4 s. Placement normally prevents that.

One run broke P3b: an edge was four parts behind for about a second after the handover that follows the loss. The cause is not established.
A handover at 160 ms outlasts the timeout of a shield's probe, so the shield may have left its nearest origin for a cold connection.
Another run missed D3. Both preceded the rewrite of the relay's choice of an upstream.

## Hedged uploads (S1)

The request for a transfer now names its first checksum, so the receiver recognizes a hedged upload before the bytes have arrived. It then sends only
checksums, and bytes only if both peers lack them or one is overdue. The case with a rate cap got 60 of 60 parts on three quiet cores. It got 50 to 55 before, on another day.

## Without the early commit

A follower's commit on its own disk could [rename an acknowledged part](unproven-tail.md#o57-the-early-commit-is-removed), so it is gone, and the figures above
no longer hold. The leader now commits after one and a half round trips, and the receiving origin replies after two. The delegated proposal still saves one
of three. Leadership still leaves the receiving origin, since a peer commits half a round trip sooner. The median gates rose from 130 to 200 ms, and after the loss
of a near site from 210 to 370 ms. The p99 gates are unchanged.

On a busy machine, `sites-publish` had a p50 of 182 and 180 ms, and missed its p99 gate of 210 ms with 221 and 211. `sites-packet-loss` had a p99 of 549 ms, stalled 20% of
its viewers, and broke P3b once. The earlier build was not run under the same load, so the share of that load is unknown.
