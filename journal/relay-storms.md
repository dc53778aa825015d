# Miss storms, and recovery that adds load

## Collapsing removed

`experiments/relay-variants/no-collapsing.patch`, at commit 82e1ef4, makes each miss at a shield fetch from
an origin by itself. `capped-miss-storm.toml` beside it has 40 edges, and origin links that carry little
more than one copy for each shield. Release builds, alternately, 8 vCPUs:

| | Collapsing (seeds 1, 2, 3) | Removed (seeds 1, 2) |
|---|---|---|
| Most origin fetches of one part by one shield | 1, 1, 1 | 20, 18 |
| Viewers who stalled | 0, 0, 0 | 11.2%, 8.6% |
| Lag p50, ms | 73, 77, 64 | 186, 215 |
| Lag p99, ms | 254, 266, 270 | 672, 672 |

So the scenario produces the failure. Both builds miss its gate for the rise of lag, which counts the start
of the cap as a fault. Three earlier runs of the patch stalled 30%, 5% and 6% of the viewers, but it then
applied a resume offset twice. The checker reported that as P1b.

## The first storms collapsed anyway

With 120 edge processes on a saturated machine, an eviction wave left 17% of viewers without a stall, and
restarted edges needed 18 to 25 s. Origin fetches stayed at one per part. The taps showed that the relay's
own reactions kept the machine saturated:

| Reaction | Evidence | Change |
|---|---|---|
| Every edge refetched its whole live tail, and repeated refused parts every 250 ms | 18,000 refusals in 2 s, against 5,000 live fetches | Only the newest parts after an eviction; one part per track at a time in a cold start |
| Held fetches moved to each shield in turn as each looked silent | 10,000 cancellations in 2 s | At most two moves |
| Silent connections were dialled again every 600 ms, with a 3 s timeout | In one run an edge was not ready after 300 s, with handshakes timing out | One dial at a time, with a timeout that doubles |
| Probes went to all 8 shields at full rate | | None to a silent upstream; 250 ms beyond the best two |
| A shield asked a second origin after 300 ms | 19 second fetches without a fault | Another origin must have answered throughout, and peers get more time |

The changes were measured together, and with a release build instead of a test build, so the gain of each
is unknown. Afterwards eviction waves over 120 edges stalled nobody in four runs, and lag p99 did not rise.
Restarting 60 edges on the same 8 vCPUs still raised it by 311 to 1,032 ms with 12 edges tapped, and
collapsed with all of them tapped. All of these runs were void, because the fleet or the proxies fell behind.

## Rewind surges

With 300,000 players on real machines, a rewind of a fifth of them made 2.6 million fetches, of which
shields refused 2.0 million, and live fetches waited over 500 ms. The parts were tiny, so the byte limits
never applied, and hedges had no budget. An edge now runs 256 rewind fills at once and refuses the excess
on the requesting thread. Hedges share the retry budget, and rewinds stay in the region. `rewind-surge`
passes with these, but it has one edge and did not run on the earlier build.

## Refusals without an overload

Dense random faults then broke P3a or P5b in 9 of 32 runs, each time by refusing a rewind.

- A 55 ms delay on an edge's link read as a queue, since the shield kept the connection's lowest round trip
  for ever. It now measures the path again after 100 ms without a transfer, and keeps the initial window
  unless it is overloaded.
- Without a quorum, the surviving origin counted as no better than the paused ones.
- One refusal during a fault started the edge's throttle. It now takes 200.

## Too slow to leave a silent origin

Giving peers four times as long was wrong when two shields used the same origin. They asked only each other
for 1.2 s, and playlists trailed by 4 parts (dense seeds 530 and 7000). The wait is now 120 to 240 ms, and is
quadrupled only after this process has missed a timer, which is the case in which silence misleads.

On real machines, the end of a partition moved a region's shields to new 160 ms connections, and 90,000 of
450,000 viewers stalled during slow start. The previous peer now overlaps for 5 s. The harness cannot test this.

## A silent origin and a silent peer

The audit broke P3b with parts of 0.16 s when the leader and a shield were paused together.
`experiments/relay-variants/leader-and-shield-pause.toml` repeats that ten times. Acknowledgements resumed within 120 ms, but the taps showed the
remaining shield waiting 280 to 340 ms for its paused peer. It doubles the wait for a second origin while a healthy peer is asked, and an idle
peer is probed only once a second. With more than two shields the next peer answers, which is why the simulation never showed it.

| Build | Worst lag of each of three runs, ms | Most parts trailed |
|---|---|---|
| Before | 426, 459, 492 | 3, 3, 3 |
| Probe the peers when an origin fails | 393, 492, 524 | 2, 3, 3 |
| Also stop doubling once that answer is 120 ms late (794699f) | 328, 328, 360 | 2, 2, 2 |

The probe alone did little, because one earlier pause had raised the peer's silence timeout to over 300 ms.

Counting the wait from the origin's silence instead of from each part's commit would save another 120 ms. It was not built: on a long
path a record can outrun its part while probes are being retransmitted, and the second fetch would break P5a.

The next audit still broke P3b with this fault, on saturated CPUs. Elections took 0.5 s or more there, which made all origins look silent and
widened their margins, and the factor of 4 then applied from the end of the election. An origin that is near and has been silent for
500 ms is now left 120 ms after another answers, with no factor. A test on the virtual clock has that sequence.

One of 48 such runs then still missed D3. The hedge timer had grown to 400 ms with the fault's own slow fetches, so the shield looked at its paused peer
only after 570 ms. A peer that replaces a failed origin is now checked after 120 ms. That has no test of its own; [the audit](audit-promises.md) repeated the fault.
