# S11: a part was listed with one copy

**Found by:** A model tester of the origins.

**How it showed:** A peer confirmed a copy, lost its disk and was ready again before its confirmation arrived. The part
was committed and served, and was lost with the next disk.

**Cause:** Restarts of peers were checked only after the commit.

**Fix:** A confirmation counts only if no peer has restarted since its write began. Otherwise the write is repeated
before the proposal. The check after the commit still covers a restart while the proposal itself is in transit: such a
part is not acknowledged before it has two copies again.

**Cost:** Writes in flight are sent once more when a peer restarts.

**Test:** `delayed_confirmation_of_a_lost_disk_is_not_a_copy`; `listed_part_with_one_copy.py`.
