# S22: a corrupt header discarded the later parts at a restart

**Found by:** A model tester of the core.

**How it showed:** A bad sector over one header was repaired by the scrub. After a restart and one lost disk, 54 of 60
parts were gone.

**Cause:** Reads never verified headers, but the scan of an unsealed file stops at the first bad one.

**Fix:** Each read verifies its header. A bad one seals the file at once, and the next collection moves its parts to
another file.

**Failed or rejected:** The scan cannot cheaply find the next entry: headers have no marker, so each candidate offset
costs a checksum of up to 16 MiB.

**Cost:** One more `pread` for each read.

**Test:** `parts_behind_a_corrupt_header_survive_reopening_after_a_scrub`; `corrupt_header_discards_later_parts.py`.
