# S14: writes to a removed file counted as copies

**Found by:** A model tester of the origins.

**How it showed:** After the files under a running origin were removed, 12 of 12 later parts were lost.

**Cause:** The writer kept its descriptor, on which writes and fsync succeed.

**Fix:** Before each write and after its fsync, the path must name the same inode with all written bytes. Otherwise a
new file is begun, or the write fails. Once a second, the entries of files that have left the directory are dropped,
which starts their repair. A file that returns is loaded again.

**Cost:** Four `stat` calls for each write.

**Test:** `write_after_the_open_file_has_changed_survives_reopening` (removed, renamed, truncated and replaced),
`file_counts_only_while_it_is_in_the_directory`; `unlinked_part_file_counts_as_copy.py`.
