# R19: a held request was refused just after its commit

**Found by:** A model tester of the shields and edges.

**How it showed:** A request had waited 3 s for a segment, which then came first in a batch of four. It got 503.

**Cause:** The segment was no longer at the live edge, so it had a start timeout of 850 ms. That counted from the
request's arrival.

**Fix:** The start timeout and the rewind queue count from the end of the hold. The hold timeout still counts from the
arrival.

**Cost:** None.

**Test:** `held_segment_that_is_committed_in_a_batch_is_served`; `held_request_refused_after_batch.py`.
