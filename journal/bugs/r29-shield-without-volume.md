# R29: a shield without its cache volume could not start

**Found by:** A model tester of the core.

**How it showed:** It exited with `cannot create data_dir`.

**Cause:** Every role required its directory.

**Fix:** Only origins and gateways do. The shield reports that it cannot write parts.

**Cost:** None found.

**Test:** `shield_starts_without_its_cache_volume`; `shield_without_disk_does_not_start.py`.
