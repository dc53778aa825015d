# E20: a spare edge made a busy edge stall more viewers

**Found by** a model that measured `steady` at 2,553 viewers a core, where 12 to 23% stalled.

**Cause.** With a spare edge, a backlog of 300 ms gave 503 to every viewer beyond the momentary capacity. That moves a steered viewer before its buffer is empty.
A viewer with one pathway only waits for a second, and stalls, although the slowdown may have been over in half of that.

**Fix.** Only viewers that can move are shed early. A connection that asked for a multivariant playlist without steering has no other pathway, unless it is a proxy's.
Further HTTP/1.1 connections count as unable to move, because the scheduler does not know their first request.

| Mean of 18 to 24 simulated seeds, three slowdowns of a full edge | Stalled viewers of 860 |
|---|---|
| No spare edge | 59 to 77 |
| A spare edge, before | 244 |
| A spare edge, after | 82 to 99 |

**Rejected.** Learning from the viewers that stay comes too late for the first slowdown. A trial with a few viewers takes a second, which nobody has.

**Cost.** The fleet's players fail over after a 503 without steering too, which no stock player does. So `edge-half-cpu-spare` now steers its viewers, with the same gates.
`steady` was not measured again.

**Test.** `spare_server_stalls_no_further_client_that_cannot_move`.

## Steered viewers had no margin

Adding steered players to the simulation showed another bug. Their first document is always served, and their next request looks like that of a viewer who resumes.
So they were admitted up to 100% of the thread. An edge without room now refuses that first document unless another edge has room.

| Mean of 18 simulated seeds, steered, no spare edge | Stalled, before | After | Refused, before | After |
|---|---|---|---|---|
| 1,250 arrive where 1,000 fit, noise 15% | 329 | 2 | 375 | 420 |
| A surge to 3,000 | 351 | 30 | 520 | 2,115 |
| 870 arrive, noise 8% | 0 | 0 | 0 | 17 |

The last row is the cost. The test is `audience_beyond_a_varying_capacity_is_refused_before_it_stalls`.

**Not fixed.** A steered newcomer still gets no five seconds for its first load, and a wave of them looks like a failover.
Telling them apart needs a mark in the first pathway's URLs, which would split the caches' keys.
