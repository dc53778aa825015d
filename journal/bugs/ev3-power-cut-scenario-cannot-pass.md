# EV3: the power cut scenario could not pass

A model fixer saw `scenarios/origin-power-cut.toml` fail D4 and `ack_p99_ms`, with 0.3.0 too. The known issues took "1 violation in 300 checks" for 1 of 300
viewers. It was the one group of viewers, of whom 83% stalled.

## Cause

The scenario kept the limits of a run without faults. Its origins are off for 1 s twice, so 14 of its 550 parts wait for longer than that, whatever the
system does, and the p99 cannot be 150 ms. The origins then take no upload for 2 s, so that the caches can show a loss. A pause of 3 s exceeds a player's buffer.

## Fix

The scenario now states the limits that follow from those times: for the p99, the longest pause and the median. It waives D4, as
`origin-reboot-beside-loss.toml` does. Ending the 2 s at the first confirmation was rejected, because a later cache can have further records.

## Test

The scenario itself. The product is unchanged. One run met those limits with a p99 of 3,015 ms, but missed D3 with 98.9% of the parts on time.

## Why parts miss D3

The late parts of three runs were those that were acknowledged just after the second outage, in which one origin kept running, so that ingest resumed at once.
Most arrived 1.00 to 1.23 s after their acknowledgement. Until the origins return, P3b makes the edges refuse reloads, and P2d demands a `Retry-After`, which is 1 s. A player that obeys a
refusal from just before the return cannot have the first parts within 1 s. The fleet also backs off by up to 1 s on its own. After the outage of all three, the origins' 2 s without uploads cover that delay.

| Attempt | Timely parts in the worst 10 s |
|---|---|
| None | 99.0% |
| `Retry-After: 0` for a cancelled hint, which was then dropped | 99.1 and 95.1% |
| No player obeys `Retry-After`, so only their backoff remains | 94.2 and 99.86% |

Neither isolates the cause, which is inferred from those times and the fleet's code. Holding uploads for a further second would pass D3, but lengthen every viewer's stall. So the cases stay open.
`origin-reboot-beside-loss.toml` had 86 and 67%: its players must also load 10 s of parts one after another.

## D4

D4 holds a group to the same limits for stalls and joins as any other. While no origin runs, no part exists that a player could load, and a pause of 3 s exceeds its buffer of 1 s.
So no system can meet it then. The scenario has one group, and its gates `stall_free_percent`, `join_p50_ms` and `join_p99_ms` apply those same limits to it. They leave out only
the stalls from 2 s before an outage until 5 s after it. The first of them was 100% in the three runs in which it was read.

## The segment that was cut

That was seen once, and not in five further runs. By the code, an edge aborts all fetches when it adopts a new incarnation, because a part's number can then name other bytes.
A response that has sent its headers is reset, as P2d allows. It happens when the edge's path returns, which the checker dates from the origins' start, and not from their election.
