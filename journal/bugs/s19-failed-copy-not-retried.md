# S19: a failed copy made an upload wait 15 s

**Found by:** A model tester of the origins.

**How it showed:** With one origin down, one reset connection to the other peer held an upload for 15 s.

**Cause:** A failed copy was never repeated, and the upload waited for the dead peer while there was a leader.

**Fix:** A failed copy is repeated after 50 ms, with back-off, unless its disk is full. The quorum timeout is no longer
extended when the copy that is still needed is unreachable.

**Cost:** None found.

**Test:** `failed_copy_is_repeated_or_reported_while_one_origin_is_down`; `failed_copy_is_not_retried.py`.
