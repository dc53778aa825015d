# RC3: an edge that was ahead of its only shield loaded no stream

**Found by:** A model tester of [subscriptions](../stream-subscriptions.md).

**How it showed:** In a partition, an edge had a few more records than its remaining shield. It refused the stored parts of every unloaded stream.

**Cause:** A stream is loaded at exactly the edge's sequence, which that shield could not reach.

**Fix:** After 4 s without a successful probe, the edge accepts streams as of an earlier sequence. It unloads them before it handles any new record or
successful answer, so no confirmation covers them. The 4 s exceed a request's wait for its stream, so no earlier confirmation decides a request either.

**Rejected:** Setting the cursor back and applying the missing records to those streams alone. That needs a cursor for each stream.

**Cost:** An optional field and a message in protocol version 4. Transfers of such a stream are cut once when the partition ends.

**Test:** `isolated_edge_loads_a_stream_from_a_shield_that_is_behind_it_and_confirms_only_the_current_one`, and the case RC3.
