# UO3: a lost newest part made a cold edge refuse all playlists

**Found by:** A model tester of the operator's tools.

**How it showed:** A restore lost the newest segment of a stream whose encoder had stopped. A restarted edge was ready, but answered that stream's playlists with 503.

**Cause:** A cold track is first listed when its newest part is held. The timeout of a failed live tail only ended the wait for readiness.

**Fix:** The same timeout lists the track.

**Cost:** Such a playlist names parts that get 503, as for any lost part. It is first served after about 8 s.

**Test:** `cold_edge_lists_a_track_whose_newest_part_is_lost_once_it_is_warm`, and the case UO3.
