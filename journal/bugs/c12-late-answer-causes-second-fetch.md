# C12: a late probe answer caused a second origin fetch

**Found by:** A model auditor of the whole cluster.

**How it showed:** In a rewind surge on a busy machine, a shield fetched one part from a second origin after 212 ms.
That run was not repeated.

**Cause:** By reading, and confirmed in virtual time: 120 ms without a probe answer counted as a failure, even while
that origin was sending other parts.

**Fix:** A silent origin has failed only after 320 ms with neither an answer nor a byte on the fetch's connection.

**Cost:** A shield leaves a paused origin up to 200 ms later. Peers are asked as early as before.

**Test:** `origin_that_is_300_ms_late_causes_no_second_fetch`,
`origin_that_sends_other_rewinds_has_not_failed_although_its_probes_are_late`.
