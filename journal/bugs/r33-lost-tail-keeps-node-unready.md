# R33: a lost part keeps a starting node unready

**Found by:** A model tester of backup and restore.

**How it showed:** After a restore that lacked the last two parts of an idle stream, a shield and two edges were still unready after 40 s.

**Cause:** Readiness waited for the live tail of every prefetched stream, without a timeout.

**Fix:** A track stops delaying readiness 5 s after one of its fills has failed. A plain timeout was rejected, because a
node on a slow link that is still making progress should stay unready.

**Cost:** A node whose upstreams confirm the timeline but refuse all media becomes ready, as a running one stays ready.
The damaged stream gets 503 at an edge that prefetches it, until it continues or is ended.

**Test:** `lost_part_in_the_live_tail_delays_readiness_only_for_some_seconds` and `lost_part_keeps_caches_unready.py`.
