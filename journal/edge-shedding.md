# Shedding viewers for CPU time

## Problem

Admission protects a thread from new viewers, but not from its own processor. One overloaded trial of the `http1` benchmark
had broken P2a, and nobody knew why. `experiments/edge-variants/slowdown.toml` reproduces it: a thread is 60% busy, and
then gets 35% of a core. At 7ebfd24, with the fault lasting 55 s:

| Audience | Result |
|---|---|
| 2,400 on HTTP/2 | Every viewer stalled, and stalls continued until the fault ended. Nobody was refused, so nobody was told to leave. |
| 2,100 on HTTP/1.1, which already filled the thread | Players timed out and reconnected, and the queue delay reached 8 s. 770 times a viewer fell out of the 30 s playlist, which is the gap. |

Shedding had been left out twice, because its signal also follows a pause or a stall of the host, where a 503 to an admitted
viewer breaks P3a and lateness alone may not.

## Options

Single runs, in which the hypervisor withheld up to 50 to 77% of a second, so the thread had about a third of the CPU that it needed.

| Rule | HTTP/2 | HTTP/1.1 |
|---|---|---|
| A quarter every 1.2 s while the delay is high and grows | Lag p50 under 200 ms after 6 s. It kept 332 viewers of about 500 that fitted. | No recovery: it shed down to 250 connections while reconnects took 80% of the thread |
| The share by which the scan loses time, plus a fifth, every 2 s; only while established viewers take 60% (a7d9e13) | Stalls ended after 6 s | Lag p50 under 200 ms after 9 s, and no gap |
| The same, if the delay was already high a second earlier (bf7d7a0) | Stalls ended after 5 s, and lag p50 was under 200 ms after 7 s | Stalls ended after 7 s, and the lag took 14 s; no gap |

The last row comes from an independent review, which found two false triggers by reading. A pause raises the standing delay in one
step, which read as a growth of 180% a second. And the thresholds were in units of the shortest part that anyone had requested, so one
viewer of a stream with 100 ms parts lowered them for all. They now use the harmonic mean over requests. Both are unit tests.

## Not solved

- Everyone stalls once before the shedding begins, and P3a and P3b break in those seconds. That is why the file is not in `scenarios/`.
- Refused viewers with no other edge keep retrying, and take a quarter or more of the thread. So it sheds more than it must, and readmits at 5% a second.
- An audience of whole-segment players is not shed. A rule on the wait of bulk bodies fired only at 8 s, long after the players had
  timed out and reconnected, and it was removed. A reconnected player's segment is not bulk, so that overload feeds itself.

## A regression above the capacity

The `cleartext` benchmark at 2,500 viewers on one core fails with and without these changes, but now fails worse. Two runs each, side by side:

| Build | Viewers without a stall, % | Gap (P2a) |
|---|---|---|
| 71970cf | 24, 41 | Neither run |
| f774c86 | 2, 10 | Both |
| Also requiring that established viewers take 95% (`experiments/edge-variants/shed-only-without-joins.patch`; not in use) | 5, 25 | Both |

The gap first appeared with shedding, before the later changes to admission. The probable cause is that shed viewers have no other edge, are not preferred
when room appears, and fall out of the 30 s playlist. Shedding by connection also hits more HTTP/1.1 viewers than it removes. Neither is confirmed.
