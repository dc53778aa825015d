# Refusing a surge over TLS

## Problem

In `scenarios/edge-overload.toml`, 9,000 players arrive at one thread in 5 s. The time from a request to
its 503 looked good, 200 ms at p99, but it starts after the handshake. Counted from a player's arrival
(now the metric `first_refusal_p99_ms`), the first 503 took 7 s at p50 and 17 s at p99.
Steered viewers waited in the same queue until their 2 s timeout.

A log of the thread's time by class showed why. A refused player costs about 0.3 ms for its handshake,
so the surge needs 54% of the thread. But 2,200 viewers were admitted before the surge was noticed, and
took 55 to 90%. Retries of refused players took up to 22%. Handshakes got 1 to 29%.

## Options

Runs are on 8 vCPU AMD EPYC VMs whose speed differed by up to a factor of 2. The first four rows are
single runs, and the first imitates the old rules with settings. `handshake-share.patch` (on faa5f06)
has the variants of the first three. From the fifth row on, 300 more steered viewers join during the surge.

| Variant | First 503, p50, s | p99, s | Judged joins, p99, ms | Verdicts |
|---|---|---|---|---|
| Before | 7.1 | 17.3 | 2,048 | void |
| Handshakes get a fifth of a refusing thread | 4.8 | 13.2 | 2,048 | void; every established viewer stalled |
| Stop admitting early, and defer retries on a small time slice | 0.7 | 7.0 | 315 | failed: retries took 1.3 s |
| The same with a full slice for retries, and the old handshake throttle | 0.2 | 8.8 | 199 | void |
| **Also drop a ClientHello after 1 s (161f3e9)** | 1.1, 2.5, 0.4 | 6.8, 7.1, 2.1 | 1,196, 1,114, 1,081 | 3 passed |
| That, but drop after 3 s | 0.7, 0.2, 0.1 | 7.1, 7.3, 6.0 | 2,064, 2,048, 2,048 | void, 2 failed |
| That, but never defer retries | 6.2, 2.6, 6.2 | 14.3, 8.5, 14.7 | 1,278, 1,081, 1,311 | 2 void, passed |
| That, and accept in 4 ms batches (`accept-batching.patch`) | 1.1, 1.1, 1.1 | 6.7, 5.0, 5.2 | 1,294, 1,098, 1,147 | 3 passed |

- The first guess was a larger share for handshakes. It takes the time from admitted viewers. A milder
  form, throttling at 400 ms of delay instead of 200, stalled 5% and 2% of them in two runs of six
  (both void). The time has to come from admitting fewer.
- Dropping after 1 s delays the median 503, because a dropped client reconnects. It won because a
  player that has another edge reaches it in time.
- Batching accepts gained nothing beyond the noise, and was left out.
- A quick 503 for everyone is out of reach here: the thread would have to stay under about 1,300
  viewers, and it has that many 0.5 s into the surge, when a legitimate ramp looks the same.

## Faults found on the way

- **The limit could run away.** In the second row it went from 1,397 to 40,067 and admitted 9,810
  viewers, probably because the stalled players fell back to whole segments, which tolerate more delay.
  In the third, 2,000 waiting players entered in a second. Growth during an overload is now limited.
- **Drops were synchronized.** A check once a second closed 1,500 connections together. It now runs
  in every turn.
- **One slow key frame could close a thread** at 80% utilization in the `steady` benchmark, since the
  refusals then lowered the budget. A thread now admits until its busiest second reaches 95% (ad28dda).
- **A fast machine failed the join gate** at ad28dda: 2,032 ms on seed 3, with 1,507 and 1,262 on the
  others. It admitted 6,900 viewers, so it probably served its queue newest first long before its first
  refusal. The 1 s limit now applies then too (f2651e1). That machine was not available again. With
  media at 30% on busy cores, the join p99 of viewers steered during the surge went from 1,163, 1,393
  and 2,130 ms to 1,114, 1,262 and 1,507. Both third runs were void, and in the new one 2.3% stalled.

## State at the first release

At 3aa7a9d, seeds 1 to 3 passed with join p99 of 1,180, 1,081 and 1,196 ms, and 2,491 to 2,974 viewers
admitted. At f2651e1 the only full-bitrate runs were three at once on cores that other work already
filled. All were void, with the fleet 1.4 to 3.5 s late; most viewers stalled, and P3a and P3b were
broken. They need repeating on an idle machine.

## A quick first 503 after all

"Out of reach" above was wrong. A profile of the surge put the handshakes' cryptography at about 12% of the
thread. The rest of a refusal was avoidable: a multivariant playlist with its own read and write, retries that
overtook new clients, two context switches for each accept, and all of that again for each dropped ClientHello.

- During a surge, a multivariant request without steering is refused at once.
- Retries wait for up to 800 ms while any handshake does.
- Accepts are batched, and the surge lasts until 700 ms after its backlog.
- The backlog that starts a surge shrinks with the measured cost of a handshake.

The first three were built together, so their separate gains are unknown. Each figure is from one valid run on 8 vCPUs of a
32-vCPU VM whose other CPUs ran builds.

| Build | Arrivals per second | CPU for 1,000 viewers | First 503, p50 and p99, ms | Established viewers who stall |
|---|---|---|---|---|
| Before | 1,800 | 27% | 1,131 and 7,995 | all, 15 s after the surge |
| The first three changes | 1,800 | 27% | 80 and 598 | 0 |
| The same, on a busier host | 1,830 | 37% | 1,163 and 10,355 | 0 |
| All four, sized from the measured capacity | 1,570 | 29% | 126 and 471 | 0 |
| The same at 322d3e1 | 1,560 | not recorded | 369 and 4,456 | 0 |
| A surge starts at 80 ms of queued handshake work instead of 130, seeds 1 and 2 | 1,560 | not recorded | p99 500 and 598 | 0 |

The third row is the limit: a thread refuses about half its capacity in viewers each second, and beyond that
ClientHellos expire and return. The fifth has no trace; in a void repeat the surge was recognized after 1.3 s
and 820 admissions, against 0.9 s and 630 in the last row.

The stalls of the first row were another fault. One second at 72% utilization admitted 490 of the waiting
players, which saturated the thread. In a lasting overload the limit now follows the last 2 s, and stops at 90%.
The retries of 7,500 refused players take over a third of the thread, so it then admits about half its capacity.

The margin is small. At bf554b6 seed 3 took 1,589 ms at p99, over the gate of 1,500. On a slower 32-vCPU VM, the build
before the last row missed it on all three seeds, with 6.4 to 14.2 s. The scenario's arrival rate is at the thread's
limit for handshakes, so the next gain has to come from a cheaper refusal.

## The cliff, and two kinds of burst

On a machine whose speed varied by 40% from minute to minute, 8b1e00e missed the first 503 in 4 of 11 runs, with 1.8 to
6.5 s. A profile of the surge had 51% in `sendto`, 18 points of it in waking the loopback client, and about 10% in the
handshakes' cryptography. A refusal already takes only two writes. The budget is about 42% for the admitted viewers, 48% for
1,700 handshakes a second and 10 to 20% for retries, so the outcome depends on the 530 players who get in before the surge is
recognized.

| Change (cumulative) | Runs that pass | First 503, p99, ms |
|---|---|---|
| The new [admission](edge-admission.md), and a faster drain of ended bursts | 8 of 15 | 393 to 8,192 |
| Arrival order up to 2,048 ClientHellos, dropped after 1.4 s | 5 of 7 | 406 to 4,784 |
| A surge of new sessions is recognized after 0.1 s | 6 of 6; 8b1e00e beside it passed 3 of 3 | 137 to 901; 385 to 999 |

In its first 300 ms a surge has the arrival rate of a provider's failure, which must not be refused. But its players start
with the multivariant playlist, and moving viewers do not. With that signal, 195 got in instead of 530 in the traced run. The price is that a
flash crowd of new viewers that would fit can be refused for about a second.

A failover has the opposite need: its 1,000 handshakes took 750 ms at their usual share of the thread.

| Share of handshakes | `provider-failover` | `edge-overload` |
|---|---|---|
| Unchanged | 4 of 6 pass; resume p99 up to 1,065 and 2,163 ms | |
| Three times, on a thread below 85% (`larger-handshake-share.patch`) | 3 of 3 | 0 of 2: 9.7 and 9.8 s |
| **Four times, once arrivals have stopped** | 6 of 6; up to 532 and 1,802 ms | The first row above |

Serving the newest ClientHello first while the oldest had waited 100 to 900 ms (`newest-handshake-first.patch`) was meant to
lower the median join of an overloaded ramp. It gave 389 to 1,556 ms in four runs, so no clear gain, and it delays
the further connections of admitted players. Both patches are in `experiments/http-variants`, and were made just before be98d7f.
