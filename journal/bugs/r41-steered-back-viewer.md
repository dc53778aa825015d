# R41: a viewer that was steered back to an edge got an earlier playlist start

**Found by:** A model tester of [the fix for shed viewers](e14-gaps-of-shed-viewers.md), which had caused it.

**How it showed:** After 45 s at another edge, the media sequence number fell from 40 to 30, and the delta could not be merged (P2b).

**Cause:** A download outlived any silence, so the last one before the move was still the viewer's position.

**Fix:** After 10 s of silence, a reload that names a segment beyond the viewer's last playlist ends the earlier downloads.
Both conditions are needed: a backlog that is published at once also moves the next reload that far.

The number also fell between the connections of a trailing viewer, once each kept its own start for Shaka's buffer. A model saw that
by reading, and `media_sequence_number_does_not_fall_between_the_connections_of_a_trailing_viewer` confirmed it. The viewer's last start is now the lower bound.

**Cost:** None. A plain reload names nothing, and still continues at the old position.

**Test:** `viewer_that_has_played_at_another_edge_loses_its_earlier_position` and `steered_back_viewer_gets_old_playlist_start.py`.

**Later:** A model tester showed the lower number for a viewer that returns with a plain reload.
[A later rewrite](r41-falling-media-sequence.md) fixed that case, and replaced the rules above.
