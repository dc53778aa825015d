# R16: a live tail larger than the cache was fetched in a loop

**Found by:** A model tester of the shields and edges.

**How it showed:** A cold edge with parts of 6 s and a small cache had no playlist for 13 s, and fetched gigabytes.

**Cause:** The backfill ended only when the whole tail was in memory at once. Each fetch evicted another part of it.

**Fix:** A track remembers which parts of its tail were complete once. Evicted ones are fetched on request.

**Cost:** None.

**Test:** `cold_edge_fetches_a_tail_that_exceeds_its_cache_once`; `cold_edge_tail_exceeds_cache.py`.
