# E1, E2, E14: an overloaded edge refuses too late (open)

**Found by:** A model tester of the edge, and the runs in [edge-shedding.md](../edge-shedding.md).

**How it shows:** When an edge loses CPU time or its audience outgrows it, most viewers stall, and P3a and P3b break.

**Cause:** All viewers of a thread share its lateness, and shedding uses averages over 1 to 2 s. A player has 1 s of media.

**Test:** `edge_under_pressure.py`, as an expected failure.

## The attempt

`experiments/edge-variants/early-shedding.patch` applies to b5ad235, with its tests.

- The server measures how overdue its fan-out, interactive and bulk queues are, and extrapolates to the end of their pass.
  A pause counts as at most 120 ms, and the share of joins is deducted.
- At a measured delay of 1.4 parts and a predicted one of 2.5, a thread sheds enough of its newest viewers for a pass of 0.9 parts.
- Their queued responses are replaced with 503, and their bulk bodies go last. An HTTP/1.1 player is shed with all its connections.
- Vacancies are reserved for shed viewers. Their plain reloads start where they stopped, and their backlog is bulk.
- One scan that is 1.5 parts late stops admission above 80% of the thread.

## Results

Each figure is one run of the development profile on 6 vCPUs, of a 32-vCPU VM with a load average of 40 to 170. The same
thread's predicted capacity varied from under 1,000 to over 2,000 viewers, and the builds did not alternate run by run.
So this is weak evidence. The table has the share of the oldest group that never stalled, in percent.

| Scenario | Before | Two earlier versions | The patch | The patch, with a test suite on the same CPUs |
|---|---|---|---|---|
| `half-cpu`, 1,500 viewers | 26, 23 | 89, 16, 95 | 95 | 11 |
| `slowdown`, 1,300 | 0, 0 | 60, 33 | 96 | 6 |
| `slow-ramp-3x`, 4,200 | 18, 54 | 27, 90 | 99.7, no promise broken | 11, **2 gaps** |
| `half-cpu-spare-edge`, 1,500 | 75 | 99.6 | | 10, **6 gaps**, void |

The old build had no gap in its seven runs, but it was not run beside a test suite. In the last column the thread was
overloaded before the fault. Beside that suite, at 35% of their audiences, the patch also shed viewers in `provider-failover`
(void) and `misbehaving-viewers`, which schedule no overload, and `edge-overload` missed its limits for refusals. The first 14
scenarios at light load passed; the others were not run.

The cases of `edge_under_pressure.py` leave this machine's edge about a fifth of the time that it needs. Retries then take
about half of the thread. Only the first two versions ran them, and failed: 8 to 31% never stalled, against 0 to 20% before.
Three of those five runs had gaps, as did one of six with the old admission.

## Why it was not landed

- **Deep shedding leads to gaps.** One starved pass shed 84% of a thread's viewers, and their retries then kept it too busy to
  readmit them within 30 s. Some returned with a blocking reload at the live edge while their downloads were 17 segments behind. Others
  returned at another edge. Neither tells an edge where the viewer is. A gap is worse than the stall that shedding prevents.
- **A decision within one part cannot tell a slow processor from a busy second.** On a shared machine it refuses viewers
  without a lasting overload.
- **P3a and P3b still broke** in every run of `half-cpu` and `slowdown` in the table. In the patch's two quieter runs, every violation
  of P3a was a refusal after the scheduled overload. Shed viewers return 20 s behind, and loading that overloads the thread again.

## Wrong on the way

| Choice | Effect |
|---|---|
| Shed down to a pass of one part | The remaining viewers never caught up (unit model) |
| Readmit 20% a second, or by the reciprocal of the utilization | Overshoot, and a second shedding |
| Shed while joins take up to 40% | The opening ramp shed 44% |
| Reset the bulk bodies of shed viewers | HTTP/1.1 players lost their connection, and with it their position and precedence |
| Lower the admission budget from 2.4 to 1.6 parts | Three tests of admission failed |

A next attempt should serve viewers in the order of their admission while a thread is late, and refuse only those that it
then fails to reach. That needs no estimate of the fraction. Nothing was tried for a full link (E3), where responses wait in
the network and not for the thread, or for scattered rewinds (E9).

## Later attempts

[The gaps are fixed](e14-gaps-of-shed-viewers.md), which removes the first objection to the patch. It was not run again, and serving in
the order of admission was not built. [E3](e3-unnoticed-full-link.md) and [E9](e9-scattered-rewinds.md) have their own entries.
Two variants of `experiments/edge-variants/overload-options.patch` each had single runs, and were not landed.

- **`low-utilization`, for E13,** admits up to 75% of a thread instead of 90%. In `retrying-arrivals`, every established viewer still
  stalled, and 28% of the parts were on time in the worst 10 s, against 36%. That case has a CPU quota. On a whole CPU, E13 did
  not appear: 4,000 viewers passed, and a run with 3,400 was void, without a stall.
- **`named-media`** refuses only the reloads of a viewer that has had a playlist. In `long-ramp-http1`, the violations of P3a fell from 12 to 0,
  but those of P3b rose from 24 to 67. In `slowdown` with 1,500 viewers they fell from 168 to 6, but 43% of the parts were on time instead of 70%.
  Shed viewers probably keep the thread busy with their backlog.
