# R21: streamed chunks did not count as memory

**Found by:** A model tester of the shields and edges.

**How it showed:** 400 slow rewinders took an edge to 1,800 MiB, against the documented 1,408.

**Cause:** A response keeps the chunks that arrived while its part was streaming. Only the complete copy was counted,
and it was released on eviction.

**Fix:** Each chunk counts until its last reference is dropped.

**Cost:** One allocation for each chunk.

**Test:** `streamed_chunks_that_readers_still_hold_stop_rewind_misses`; `slow_rewinders_exceed_memory_limit.py`.
