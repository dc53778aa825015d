# The cup final before 0.2.0

These are the figures of the runs that [the cup final on real machines](cup-final.md) discusses, as the manual had them then.

## A tenth of the event

Each column is one valid run with 3 origins, 8 shields, 12 edges, separate audio and every fault. The MTU 1500
run adds 0.1% loss and 10 ms of jitter between regions. It has fewer players, because its machines then send a few
hundred Mbit/s at most.

| | Target | Run A | Run B | MTU 1500 |
|---|---|---|---|---|
| Commit | | 05e5953, without 0032c65 | c9fb52f | 05e5953 with the change of ccd3f0f |
| Players | | 300,000 | 300,000 | 24,000 |
| Requests/s; Gbit/s | | 3.8 million; 8.4 | 3.8 million; 8.4 | 304,000; 0.8 |
| Responses checked | | 1.26 billion | 1.26 billion | 101 million |
| Violations of P1 to P5 | 0 | 0 | **1** | 0 |
| Origin fetches per part and shield | 1 | 1 | 1 | 1 |
| Parts within 1 s, in the worst 10 s | 99.9% | 99.99% | 99.98% | 100.00% |
| Viewers without a stall | 99.5% | 99.90% | 99.75% | 99.84% |
| Full-bitrate viewers who stalled | | 0 | **1 of 31** | 0 |
| Resuming after an edge's crash, p99 | 1 s | **2.2 s** | **2.1 s** | 0.46 s |
| The lost provider's viewers who stalled | | 9,739 | 5,497 | 0 |
| Rewinders without a stall | | 82.6% | 88.4% | 99.7% |
| Lag, p50 and p99, ms | | 110, 248 | 113, 262 | 78, 174 |
| Join, p50 and p99, ms | 500, 2,000 | 156, 307 | 158, 348 | 152, 283 |
| Acknowledgement, p99, ms | 150 | 53 | 65 | 60 |
| The fleet's scheduling lag, p99, ms | 20 | 6 | 18 | 3 |
| Largest clock offset, ms; judged with 15 | | 16 | 14 | 12 |
| Players' histories, MB | 5 | **14.6** | **14.6** | 3.1 |

Run B's violation is one audio playlist at one edge, 4 parts behind, 1.4 s after the provider's loss. It also
fails D5, and the full-bitrate viewer fails D4. These plots are from its [merged report](cup-final-reports/cup-final-tenth-report.html).

![Lag, viewers, stalls, fetches and traffic of run B](cup-final-reports/cup-final-tenth.png)

### Known weaknesses

- **Viewers of a lost provider resume too slowly on a nearly full link.** In these runs, the surviving edge
  refused part of their whole playlists for about a second. It now [paces all writes](../docs/resilience-edge.md) instead, which the event has not tested.
- **Viewers who arrive on an established connection, as through a proxy, are delayed but never refused.** Their burst
  is the probable cause of run B's violation.
- **A surge of a fifth of the audience is an overload.** Edges refuse rewinds for about 6 s, and rewinders stall.
- **A viewer that no edge served for about 30 s fell out of the live playlist,** which was a gap. Playlists now [keep their start](../docs/playback-api.md).
- **A tenth loads the shields lightly.** Each serves 1 or 2 edges instead of 9 to 18.

## The whole event

The run with muxed audio was at commit e9728db, and the other at 05a9b36. Only 3% of the players rewound.

| | Target | Muxed audio | Separate audio |
|---|---|---|---|
| Requests per player and second, with steering | | 7 | 13 |
| Traffic | | 20.5 million requests/s, 49 Gbit/s | 34.4 million requests/s, 84 Gbit/s |
| Responses checked | | 6.8 billion | 11.5 billion |
| Violations of P1, P2b to P2d, P4a and P5a | 0 | 0 | 0 |
| Origin fetches per part and shield | 1 | 1 | 1 |
| P2a: gaps | 0 | 0 | **442** |
| P3a: named media that was late or refused | 0 | **2,572** | **46,832** |
| P3b: stale playlists | 0 | **1,085** | **91,197** |
| P5b: shedding | 0 | **92** | **877** |
| D1: parallel transfers of one part | 0 | **3** | **35** |
| Parts within 1 s, in the worst 10 s | 99.9% | **98.82%** | **61.79%** |
| Viewers without a stall | 99.5% | **80.2%** | **19.0%** |
| Resuming after an edge's crash, p99 | 1 s | **2.0 s** | **7.6 s** |
| Lag, p50 and p99 | | 162 and 360 ms | 231 and 1,606 ms |
| Join, p50 and p99 | 0.5 and 2 s | 0.19 and 0.46 s | 0.22 and 0.66 s |
| Acknowledgement, p99 | 150 ms | 91 ms | 96 ms |
| The fleet's scheduling lag, p99 | 20 ms | 16 ms | **1,442 ms: void** |
| Clock error between machines | | 26 ms | 18 ms |
| Players' histories | 50 MB | **122 MB** | **305 MB** |

Each column is one run. A P3 violation stands for a group of requests at one edge, not for one viewer.
These plots are from the [merged report](cup-final-reports/cup-final-report.html) of the run with muxed audio.

![Lag, viewers, stalls, fetches and traffic over the 365 s](cup-final-reports/cup-final.png)

## What was real and what was reduced

| | The whole event | A tenth | MTU 1500 |
|---|---|---|---|
| Machines, one for each node | 245 | 90 | 36 |
| vCPUs of an origin, a shield and an edge | 4, 8, 6 | 4, 3 or 4, 8 | 4, 3 or 4, 4 |
| `edge.threads` | 3 | 5 | 2 |
| `edge.link_mbit_per_s` | 2500 with muxed audio, else 3000 | measured by the edge | the same |
| Fleet machines | 113 with 7 or 8 vCPUs | 66 with 2 to 4 | 12 with 3 |
| Edges at 0, 80 and 160 ms from the origins | 72, 30, 18 | 6, 4, 2 | 6, 4, 2 |
| Players per connection | up to 100 | up to 100 | up to 10 |
| Full-bitrate players, each with a connection | 300 | 30 | 30 |

| | In all runs |
|---|---|
| Machines | AMD EPYC VMs on shared hosts. Processors differ by up to a factor of 2, and so do runs. |
| Network | A user-space tunnel with BBR. At MTU 60,000, a machine sends 2 to 4 Gbit/s. No delay is added between players and edges. The regions have 4, 2 and 2 shields. |
| Protocol | Real: TLS, HTTP/2, blocking delta reloads, hints for 60%, steering every second, and the 2-hour playlist for the rewinders and 30% of the others |
| Parts | **0.0005 of real size**, 52 to about 670 bytes. Playlists have their real size. A second stream passed through every node at real size. |
| Connections | **Shared**, so a failover causes few handshakes, and admission acts on groups |
| Judging | The gates leave out the rewinders. Refusals are allowed at the surviving edges during the provider's loss, and at shields and edges during the rewind surge; P3b is not judged at an edge while it refuses reloads then. The audit reads about 10,000 parts. |

## Smaller runs

| Run | Result |
|---|---|
| One 4-vCPU edge, players on 16 machines, 60 s | It held 480 full-bitrate players (1.85 Gbit/s) or 25,000 thin ones. With 50,000, 99.98% of parts were on time and 99.39% of players never stalled. |
