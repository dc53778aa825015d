# AR1: the playlist of a trailing track passed its viewer

**Found by:** A model tester who checked a record of viewers' requests.

**How it showed:** A publisher uploaded a backlog track by track. A viewer joined while the audio was 40 segments behind. Its `live-256.m3u8` ended with segment 251,
and the next reload began with 256.

**Cause:** All of a viewer's playlists had one start, which ignores a track that is over 15 segments behind, so that a stopped track does not lengthen them.
A playlist whose start is ahead of its track slides until it reaches that start.

**Fix:** The multivariant playlist names, for such a track, the start that its playlist has at that moment.

**Rejected:** One lower start for all tracks would make a stopped track lengthen every playlist, and make a cold edge's first viewer wait for history.

**Cost:** For that viewer, the rendition reports to and from the trailing track name another URI than the multivariant playlist, so a switch begins with a plain reload.

**Test:** `playlist_of_a_trailing_track_keeps_its_start_when_the_track_catches_up`, and the case AR1.
