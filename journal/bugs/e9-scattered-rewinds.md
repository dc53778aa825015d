# E9: scattered rewinders stall

**Since redesigned:** the edge's own limits, which refused the rewinds, are gone. See [rewinds by segment](../rewinds-by-segment.md). The stalls that remained came from the [single thread of the edge's relay](../rewind-surge.md#large-parts-the-edges-one-thread-e9). The text below describes the earlier design.

**Found by:** A model tester of the edge.

**How it shows:** 700 rewinders spread over a window that exceeds the caches. Some get 503 for listed segments, and stall.

**Cause:** The edge lacks CPU time: it used 96% of its CPU, and passes with two. Admission measures only the worker thread, but
here the relay also receives 1.5 Gbit/s.

**Attempt:** A thread admits nobody for 2 s after its rewind fetches were at their limit (`rewind-admission` in
`experiments/edge-variants/overload-options.patch`). Single runs:

| Edge | Rewinders who never stalled, % | Violations of P3a | Joins refused, of 750 |
|---|---|---|---|
| One CPU | 96 | 73 | 0 |
| One CPU, the attempt | 100 | 0 | 118 |
| Two CPUs | 100 | 0 | 0 |

**Not landed:** Slow shields and a burst of seeks also reach that limit, and the edge would then refuse live viewers whom it could serve.
One run of `shield-overload` with 50 late viewers refused none of them, but its segments are small. The rule should also
require that the process has no idle CPU time, which nothing measures yet.

**On three shared cores** with 18% steal time, the whole cluster and the fleet use 2.3 of them, and 59 to 86% of 700 rewinders never stall. None of 300 stalled in six runs.
AES-GCM takes 47% of the relay's thread, and nothing else over 5%, so no waste was found to remove.

**Test:** `tests/cases/run E9`.
