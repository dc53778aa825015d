# Protecting the viewers that a slowed thread can sustain

## The problem

After the second round of `seniority.md`, half CPU kept 74 to 76% of the oldest half playing, a failover took up to 5 s, and cleartext
surges broke P3b. A comparison at equal load (1,830 viewers, side by side on an EPYC VM, seeds 1 to 3) gave 89.3, 90.3 and 99.8% for 57d76af, which
refused most shed viewers, and 80.7, 72.5 and 99.8% for 660879bb, which answers them all. So that is a regression. It is the price of keeping stock players alive.

A trace of every turn showed these causes.

| Observation | Cause | Change |
|---|---|---|
| Senior viewers stalled when a round ran 30 ms too long, although the same 2 s had idle time. | Junior work used every preemption delay, so seniors had no reserve. | The protected prefix, with a grace period |
| A shed viewer cost 20 to 25% of a served one: 2 to 2.3 turns a second of 28 µs (Xeon) or 44 µs (EPYC). | A plain reload needed a second turn after its probe, and then shorter waits for 7 s. | The socket's idle time dates the request. |
| An HTTP/1.1 viewer trailed by 4 or 5 parts. | A playlist was 667 ms old when it left, and the next reload waited 750 ms on another connection. | Waiting playlists are replaced at each publication. The carry-over of waits is deleted. |
| Moved viewers waited behind rounds that had 300 ms to spare. | The pace assumed that every round is a key frame's. | A round starts as late as its own size allows. |
| Further connections of admitted viewers failed at once in a surge. | Probably the connection limit, which the crowd had filled | Eviction from 95% of the limit. Only its choice of a connection has a test. |
| New viewers were refused for 3 s after an overload. | Each refusal prolonged the strict limit. | It applies only if those who wait do not all fit. |

## Options

The simulation's costs were fitted to the trace first. A turn had been a third of its real cost, and it had no quota pauses and no other threads.
The source is a traced run of `edge-half-cpu` on the Xeon VM: 59 µs for a mean turn of 95 KB, 229 for 450 KB of bulk, 26 for a late turn, and 200 for a ClientHello.
The other threads' 3% is an estimate.
Its figures are the mean stalled viewers over 12 seeds, with 6% of noise in the speed. The case is half CPU at 86%, whose oldest half has 430 viewers.

| Design, with 10% of slow links | Stalled |
|---|---|
| Fixed preemption delays | 42 |
| A grace period for a prefix that shrinks at each overrun, without an estimate | 66 |
| An oracle that knows the prefix after 300 ms | 5 |
| An estimate of the prefix, for 93, 97 and 100% of the thread | 35, 23, 13 |
| The same at 97%, with protected bulk bodies before junior rounds | 26 |

The oracle showed that the knowledge is worth having. Unlike the two failed designs, this estimate only changes the order among waiting viewers, unless another edge has room.

Each rule by itself, at b06f93c7, without slow links:

| Without | Half CPU at 80%; at 86% | Cold failover at 80%; at 88% | Slow surge, 15% of noise | Other |
|---|---|---|---|---|
| Nothing | 1; 12 | 1; 18 | 0 | |
| The grace period | 2; 23 | 8; 37 | 0 | |
| Preempting unprotected work at once | 0; 18 | 1; 18 | 0 | Short slowdowns stall 0 instead of 2. |
| Both | 4; 34 | 8; 37 | 2 | |
| Joining a started round by seniority | 2; 16 | 1; 21 | 0 | |
| The pace for a crowd that resumes | 1; 12 | 14; 47 | 0 | |
| Arrivals that yield in a shortage | 1; 12 | 1; 16 | 7 | |
| Dating late reloads | 0; 17 | 2; 13 | 0 | |
| Replacing playlists | 1; 16 | 1; 19 | 0 | Viewers trail by 4 parts. |
| Ending the strict limit | 1; 12 | 1; 18 | 0 | 1 of 10 joins after the overload is refused. |
| A phase for each shed viewer's turns | 2; 14 | 1; 18 | 0 | Deleted afterwards: it doubled the turns of viewers with plain reloads. |

## On real machines

**The simulated gain at half CPU did not appear.** The table has the viewers who never stalled, in %. Series 1 to 3 ran with the trace.

| Series | Half CPU | With a spare edge: oldest half; all | Failover | Cold failover | Surge in 2 s | In 25 s | Cleartext |
|---|---|---|---|---|---|---|---|
| 1: 660879bb | 81, 72, 99.8 | 100, 100; 96, 92 | 100, 100 | 100, 100 | | 76, 96 | 92, 89 |
| 1: the prefix alone, with about 100 violations of P3b at half CPU | 65, 64, 100 | 100, 100; 93, 96 | 100, 100 | 94, 75 | 100 | 77, 95 | 84, 99 |
| 2, with up to 42% withheld: 660879bb | 43, 45, 28 | | | 18, 48, 28 | | | |
| 2: 9f1a3636 | 51, 48, 37 | 97, 91; 91, 85 | 53, 66 | 78, 99, 64 | | 92, 98 | 46, 64 |
| 3: b06f93c7 | 85, 87, 68 | 100, 100, 100; 83, 85, 93 | 100, 100, 100 | 100, 100, 100 | 85, 100, 99.5 | 95, 87, 92 | 97, 70, 89 |
| 4: 5b0438e9 | 76, 69, 83 | 100, 99.5, 100; 79, 83, 91 | 100, 94, 100 | 87, 95, 98 | 99.95, 93, 100 | 98, 99.7, 99.8 | 78, 77, 69 |

The calibration of that machine gave 2,288 to 3,152 viewers, and runs that were sized for 80% started at 68 to 99%. So only the rows of one series compare, and
three runs resolve no difference of 10 points. In series 3 the join burst refused viewers with all seeds, after a calibration of 3,152. Two of its half-CPU runs had
one violation of P3b, probably a reload that waited 400 ms for its handshake and again for its request. With 250 ms, series 4 had none.

## Failures and wrong guesses

- **Ending a moved viewer's priority at its first large body** helped in the simulation, and was undone after the failovers of series 1. That body can be a long playlist.
- **Sending shed viewers 1 KiB of every body,** so that they request no audio, did not lower the cost of a turn: 42 to 59 µs against 44 to 65, in series 2.
- **800 ms between a shed viewer's turns** is too near the 833 ms after which a player with another edge reconnects.
- **Shedding by the lowest recent speed** cut 10% into the oldest half in the simulation. A shedding cannot be undone, so it uses the last 0.5 s.
- **Measuring the speed on all admitted work** read up to 20% low while viewers caught up, because their turns are smaller.

## Open

- **Half CPU.** The oldest half needs 0.80 of the remaining time. Each shed viewer needs a turn every 750 ms to keep P3a and P3b, which is 1.33 × 44 µs against 360 for a
  served one, or 0.13. The event loop and the other threads take about 0.04. The sum is 0.97, so the target is possible only on a steady machine. For 4 s after the
  fault the late turns take 0.21 to 0.30, and nearly all stalls are in that time. A refused viewer's next reload may be held, which could remove that peak. That needs a test with stock players.
- With a spare edge, the early shedding may have lowered the share of all viewers that never stall. It has no comparison by itself.
- The capacity on `match` has not been compared side by side since this change.
- Cleartext costs more than the TLS calibration assumes, because a viewer has four connections. Whole-segment audiences also started above 80%.
