# C11: history loaded in a fixed order

**Found by:** A model auditor of the whole cluster.

**How it showed:** A restarted distant region with 100 streams was ready, but refused rewinds for up to 12 s.

**Cause:** A shield loaded 8 pages per round trip in the order of the streams, and answered an edge's request for any
other page with an empty one.

**Fix:** A shield holds that request for up to 1.2 s and loads its track first. Requested tracks and watched streams may
have 64 pages pending, so they never wait for the background.

**Cost:** Up to 64 instead of 8 pages are in memory while they arrive.

**Test:** `requested_history_is_loaded_before_that_of_other_streams`; `cold_region_history.py`.
