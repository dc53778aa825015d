# S21: an absent directory made an origin delete intact files

**Found by:** A model tester of the core.

**How it showed:** `data_dir` was unreachable for 6 s and returned intact. The origins then deleted their files, and
lost 60 of 60 parts.

**Cause:** ENOENT removed each entry, and the collection deleted the files that had none left.

**Fix:** ENOENT marks a copy unreadable. A file that leaves the directory is forgotten as a whole, and is loaded again
when it returns (see S14).

**Cost:** None found.

**Test:** `file_counts_only_while_it_is_in_the_directory`; `missing_directory_deletes_part_files.py`.
