# The `match` workload near and above capacity

All runs used 2 edge cores of a 32 vCPU AMD EPYC VM whose other cores were busy. Their speed drifted: 0.1.0 needed
286 µs of CPU per viewer-second in one run, and 410 in another 100 minutes later. Rows are single runs of 24 to 42 s
unless stated, so only large differences mean anything.

## Problem

`match` had broken P3a and P3b twice with the cores 72% busy, and the evidence was gone. That did not recur: 0.1.0
passed at 2,800 viewers per core for 60 s, and at 3,150 for 27 s. So the load was raised until the same promises broke.
None of the first suspects appeared: not the order of bodies, gzip of the long playlist, tokens or the silent shield.

## Four causes

| Evidence | Cause | Fix |
|---|---|---|
| At 3,700 per core: 83 violations of P3a and 76 of P3b. The examples were whole-segment players. | An admitted HTTP/1.1 player opens a further connection. A full edge refused it, or dropped its ClientHello. | Sessions by address, token and CMCD `sid`. They outlive their last connection by 3 s: the first version refused a player whose seek had closed all. |
| Plain reloads and rewind misses took over 1 s | By the code, a request waits one pass of the scan to be read, and another after its probe or fetch. Two passes of 0.5 s need no overload, so this is the likeliest cause of the original failures. That is not proven. | Such a response skips the scan. |
| Lag grew to 3 s while a thread at 100% kept admitting | A pass gives each viewer one part. With passes of 400 ms every wait is within the budget, and the lag grows by 67 ms a pass. | Admission also uses the standing delay: the least by which the scan trailed during a second. |
| A fast ramp overshot even so | The standing delay shows an overload a second late. | A busy thread does handshakes only when it has nothing else to do, and refuses once one has waited 0.8 s. |

Viewers who never stalled, among those admitted. The heavy ladder is 1, 3, 6 and 16 Mbit/s.

| Rule for handshakes | 4,500 per core offered in 12 s | Heavy ladder, 2,200 per core |
|---|---|---|
| 5% during a scan that is 500 ms late | 50% | 42% |
| 1% during a scan that is 200 ms late | 30% | 82% |
| **1% while any other work waits** | 99.9% | 99.8% |

The second row failed because half of the players have no hints. Their parts leave from the interactive queue, so
the scan was often empty on a saturated thread. In the last row the heavy ladder broke no promise. The other run
still had 99.5% of parts on time, and lost 4 connections of admitted players in the handshake queue, which breaks P3a.
Before its handshake, such a connection looks like any other.

**A wrong guess: balance by lateness.** One thread lagged for 20 s with 2,900 connections while the other carried
3,500, so new connections were sent to the less late one (`balance-by-lateness.patch`). The threads ended at 3,000 and
4,000, and later 42% of viewers stalled. A core's slowness passes, and connections stay.

**Still open.** An admitted viewer is never shed for CPU. A thread that was filled to over 90% and then slows down
makes its viewers late, as in four runs at 2,800 to 3,100 per core during the machine's slow period: 99.3 to 99.6%
of parts on time, with no violation of P3a or P3b. 0.1.0 had 56 such violations at 2,800 in that period.

## Cost

At 2,800 viewers per core, in % of both cores: `sendto` 43, AES-GCM 17, our HTTP and HLS code 9 (Huffman decoding of
tokens and CMCD 1.9), relay and lister 5. Rendering and gzip are below 0.5. A count of the writes gave 1.4 per viewer
and interval; the 0.4 are the playlists of players without hints, at 18 µs each. Sending those with the previous
part would add an interval of lag. Bytes that were encrypted twice for slow readers were 0.7%.

The relay's share was probes, not rewinds: every reload of a whole-segment player is a read barrier. On a busy thread
they now wait for a periodic probe, which lowered relay and lister from 4.9 to 3.5%.

Variants at c96a1cd, at 1,800 viewers per core and without faults:

| Variant | µs per viewer-second | Gates |
|---|---|---|
| `match` | 274 | Held |
| 90% without hints | 339 | Held |
| No gzip | 305 | Held |
| No deltas | 304 | 99.899% on time |
| Neither | 345 | 98.5% never stalled. Long playlists add a third to the bytes, also on limited links. |
| Parts of 0.2 s | 422 | One viewer refused |
| Parts of 1 s in 4 s segments | 295 | 98.6% on time. A limited link needs 1 s for such a key frame. |
| Heavy ladder | 651 | 41% never stalled: the worst gap, which led to the third and fourth causes |

## The ramp

The scenario's ramp had been lengthened and made decelerating after failures. It is constant over 12 s again. Joins
then take about a quarter of the CPU at its end, so the ramp sets the capacity: in consecutive runs the edge admitted
2,590 viewers per core with it, and 2,820 with the decelerating one. `steady` is measured with a decelerating ramp.

## Result

At 28e8820, with the constant ramp and both faults, 2,400 viewers per core held every gate and promise for 60 s in 3
of 3 runs, at 98, 100 and 98 µs per viewer and interval, with the cores 71% busy. 2,800 failed in the slow period, and
nothing between was tried. `steady`, run between them at the same utilization, served 3,200 at 75 µs. So the ratio is 76%
by CPU time. A ratio of capacities was not measured.
