# SU4: above its capacity, an edge admitted viewers until the newest stalled

**Found by** a model tester of the edge's limits.

**Cause.** The limit followed the processor's fastest moments, and left out the startups of viewers who replace others.

**Fix.** It follows the slowest 2 s of the last 30 s, and counts those startups. [The journal of the admission](../admission-margin.md) has the
options, and the cost in capacity. A slowdown without a precedent can still stall the newest viewers.

**Tests.** `audience_beyond_a_varying_capacity_is_refused_before_it_stalls`, and the case SU4.
