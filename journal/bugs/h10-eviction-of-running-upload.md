# H10: a running upload was evicted before idle connections

**Found by:** A model tester of the gateway.

**How it showed:** At 2,048 connections, ffmpeg's long request was cut.

**Cause:** Connections were ordered by their last response, and a long upload has had none.

**Fix:** Idle connections go before those with a running request.

**Cost:** None found.

**Test:** `idle_connections_are_evicted_before_a_running_upload`; `idle_connections_evict_active_upload.py`.
