# G64: a retry after a crash split its segment

**Found by** a model tester of the gateway.

**Symptom.** With commits of over 100 ms, the retry got 409, and its rest became a segment without a key frame.

**Cause.** The open segment's first parts were acknowledged and in no file, and a later one was in the spool. The restored
track took that part for one of the previous segment.

**Fix.** The restore stops at the first unknown part of the open segment. The retry then gets the same positions again.

**Cost.** None.

**Tests.** `requests::retry_gets_the_same_positions_if_only_the_later_parts_of_its_segment_were_stored`, `tests/cases/run G64`.
