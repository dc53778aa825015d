# E15: an admitted connection adds viewers without limit

**Found by:** A model that reviewed the limits of admission.

**How it showed:** 300 viewers of 0.5 Mbit/s joined on 3 connections with `edge.link_mbit_per_s = 80`, and none was refused.

**Cause:** Admission decided once for each connection, and the link's limit applied only from 50 connections.

**Failed attempt:** A full thread refuses an unsteered multivariant playlist on an admitted connection, since that request starts a
viewer. The link's limit also applies once the request rate is that of 50 viewers.

It passed the script, and was undone. A model tester of the change found that one busy proxy connection then set the
limit to 4 connections, so that 15 of 20 new viewers were refused on a link at 25%. Its suggestion is untried: below 50
connections, limit only while the link is near 80%. The attempt also missed viewers that start with a media playlist, a
DASH manifest or a steered playlist.

**Test:** `shared_connection_bypasses_admission.py`, an expected failure. `idle_link_refuses_viewers.py` shows the
attempt's regression.
