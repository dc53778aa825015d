# E15: an admitted connection adds viewers without limit

**Found by:** A model that reviewed the limits of admission.

**How it showed:** 300 viewers of 0.5 Mbit/s joined on 3 connections with `edge.link_mbit_per_s = 80`, and none was refused.

**Cause:** Admission decided once for each connection, and the link's limit applied only from 50 connections.

**Failed attempt:** A full thread refuses an unsteered multivariant playlist on an admitted connection, since that request starts a
viewer. The link's limit also applies once the request rate is that of 50 viewers.

It passed the script, and was undone. A model tester of the change found that one busy proxy connection then set the
limit to 4 connections, so that 15 of 20 new viewers were refused on a link at 25%.

**Fix:** As that tester suggested, under 50 connections are limited only while the link is measured at 80%. The refusal on
an admitted connection begins at its 17th multivariant playlist, so a viewer who reloads the page keeps playing.

**Still open:** Viewers that start with a media playlist, a DASH manifest or a steered playlist are not limited. The first two
look like a present viewer's reload, and the third must be served to send the viewer elsewhere.

**Test:** `full_edge_limits_the_players_that_start_on_an_admitted_connection`, `shared_connection_bypasses_admission.py` and
`idle_link_refuses_viewers.py`. `full_edge_limits_the_players_that_start_with_a_media_playlist` is expected to fail.

**Why that stays:** Without a token, a CMCD session or a forwarded address, a newcomer's first request is byte for byte the plain reload of a present viewer. Any limit
therefore refuses present viewers too, and a second refusal ends stock players. Admission by such a key would need a table of viewers across threads, and was not built.
