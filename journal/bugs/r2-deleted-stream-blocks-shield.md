# R2: a deleted stream held a shield's permits for 30 s

**Found by:** A model tester of the shields and edges.

**How it showed:** After a stream was deleted during a rewind surge, the shields refused every edge's rewinds for 30 s.

**Cause:** That of [R1](r1-deleted-stream-blocks-edge.md). A request that had waited for the disk or the origin link
opened its fill after the deletion. That fill never ended, and kept its permit.

**Fix:** That of R1.

**Cost:** None.

**Test:** `fill_that_starts_after_the_deletion_of_its_stream_fails_at_once`;
`shields_refuse_rewinds_after_stream_deletion.py`, `shield_disk_reads_blocked_after_stream_deletion.py`.
