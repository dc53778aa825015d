# S2: a full store freed nothing

**Found by:** A model tester of the origins.

**How it showed:** With full disks, deleting the stream with 90% of the bytes freed nothing, and ingest kept getting
507.

**Cause:** Compaction wrote through the same space check as an upload.

**Fix:** Compaction is exempt from the check. It moves the live parts from the end of a file, and truncates the file
after each batch, so it needs space for one batch only. Uploads leave one batch of `max_disk_bytes` free. While a
refused write still does not fit, every file with any garbage is compacted without delay. Shields share this code.

**Failed or rejected:** Punching holes needs no space at all, but depends on the file system, and a backup would fill
the holes again.

**Cost:** 4 MiB of `max_disk_bytes`, or 1/32 of a smaller limit, is not available to uploads. A part that is larger than
that margin exceeds the limit while it is moved.

**Test:** `full_store_reclaims_garbage_between_live_parts`; `full_disks_stay_full_after_delete.py`.
