# S7: the space of deleted parts did not return

**Found by:** A model tester of the origins.

**How it showed:** Garbage below half of a file stayed for the whole window. A file with an I/O error at start was
neither counted nor deleted, so `max_disk_bytes` was exceeded.

**Cause:** Only files that were mostly garbage were compacted, and a file that failed to load was left out of the file
table.

**Fix:** A file is compacted from 1/16 of garbage, and from any garbage in a full store. A file that fails to load is
counted and loaded again (see S13). Concurrent writes reserve their space.

**Failed or rejected:** After the first fix, the second script still measured 70,004,736 bytes under a limit of
70,000,000. Four repair batches had each passed the space check before any had grown its file.

**Cost:** More disk writes: up to 15 bytes are copied for each byte freed, instead of 1. One collection copies at most 1
GiB.

**Test:** `file_with_a_minority_of_garbage_is_compacted`,
`unloadable_file_is_deleted_only_after_its_parts_are_replaced`, `concurrent_writes_do_not_share_the_remaining_space`;
both scripts of S7.
