# E15: an admitted connection adds viewers without limit

**Found by:** A model that reviewed the limits of admission.

**How it showed:** 300 viewers of 0.5 Mbit/s joined on 3 connections with `edge.link_mbit_per_s = 80`, and none was refused.

**Cause:** Admission decided once for each connection, and the link's limit applied only from 50 connections.

**Fix:** A full thread refuses an unsteered multivariant playlist on an admitted connection, since that request starts a
viewer. The link's limit also applies once the request rate is that of 50 viewers.

**Cost:** A viewer who reloads the page at a full edge counts as new. Viewers that start with a media playlist, a DASH
manifest or a steered playlist still cannot be told from the connection's others.

**Test:** `link_limits_a_few_connections_that_carry_many_viewers` and `shared_connection_bypasses_admission.py`.
