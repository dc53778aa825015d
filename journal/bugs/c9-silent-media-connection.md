# C9: a silently dropped media connection was never replaced

**Found by:** A model auditor of the whole cluster.

**How it showed:** One TCP flow from an edge to a shield was dropped. When the other shield then failed, the edge served
nothing for good, and stayed ready.

**Cause:** Only probes caused a reconnect, and they use another connection.

**Fix:** A media connection is pinged when it has been quiet, and is replaced by itself when it stays silent while the
control connection works. Meanwhile its upstream ranks lower, and a node without any other upstream is not ready. The
ping logic and its tests come from an earlier tree that was never released.

**Cost:** One ping every 400 ms on a quiet connection in use, and every 5 s on the others.

**Test:** `silent_media_connection_is_replaced_by_itself`, `idle_silent_connection_is_replaced_before_it_is_needed`,
`state_reports_a_media_connection_that_stays_silent`; `silent_media_connection.py`.
