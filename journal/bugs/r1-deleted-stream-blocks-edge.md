# R1: a deleted stream blocked an edge's rewinds for good

**Found by:** A model tester of the shields and edges.

**How it showed:** After a stream was deleted during a rewind surge, that edge refused the rewinds of all other streams.

**Cause:** The deletion ended the running fills. A fill that left the queue afterwards found no stream, was taken for
one that waits for its commit, and so had no timeout. Its file kept one of the thread's 512 slots.

**Fix:** A part is requested only after the node has had its stream, so a fill that finds no stream ends as gone. Any
fill below live priority also has its timeouts from the start, whatever the timeline says.

**Cost:** None.

**Test:** `deletion_ends_the_queued_rewinds_of_its_stream`, `rewind_of_a_part_that_the_timeline_lacks_times_out`;
`rewinds_fail_after_stream_deletion.py`.
