# S3: an unopenable part file was never repaired

**Found by:** A model tester of the origins.

**How it showed:** `open` failed with ELOOP, EIO or EACCES. The origin stayed ready, and later faults lost half of the
parts.

**Cause:** `Store::get` treated every error of `open` but ENOENT like EMFILE, and returned before it recorded the failed
read.

**Fix:** Only EMFILE, ENFILE and ENOMEM describe the process. Any other error marks the copy unreadable, which keeps it,
stops counting it and starts repair. An error in one file also no longer ends a collection before the other files.

**Cost:** None found.

**Test:** `copy_in_an_unopenable_file_does_not_count`, `unreadable_part_does_not_stop_the_compaction_of_other_files`;
`unopenable_part_file_never_repaired.py`.
