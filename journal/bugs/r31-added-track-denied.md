# R31: a lagging edge denies an added track

**Found by:** A model tester of added tracks.

**How it showed:** One edge listed a new track, and another, 100 ms from its shields, answered 404 for it (P3a).

**Cause:** An unknown track had no read barrier, since tracks could not be added when that code was written.

**Fix:** It waits for the barrier, like an unknown stream.

**Cost:** That 404 takes a probe's round trip, and is a 503 at an edge without a path.

**Test:** `unknown_track_is_denied_only_after_the_read_barrier` and `lagging_edge_denies_added_track.py`.
