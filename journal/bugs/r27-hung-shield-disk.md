# R27: a shield did not warn of hung disk reads

**Found by:** A model tester of the core.

**How it showed:** After 228 failed reads, the status had no warning. 8 of 50 first requests failed.

**Cause:** Only write errors were recorded. Each rewind waited 600 ms for the disk before a peer was asked.

**Fix:** The status shows the newest read's failure. After a timeout, reads count as misses until one of the hung ones
returns.

**Cost:** None.

**Test:** `evicted_part_is_read_from_disk_until_its_file_is_corrupted` checks the recorded error;
`stalled_shield_disk_has_no_warning.py` checks the hung disk.
