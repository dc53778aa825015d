# R30: a restore without an added track aborts every edge

**Found by:** A model tester of added tracks.

**How it showed:** Both edges panicked with an index out of bounds, while one request waited for the lost track.

**Cause:** A worker's view of a stream shrank with the definition, but waiting requests and growing segments kept the
old track index.

**Fix:** The view never shrinks, so every stored index stays valid. A waiting request for a track that the listing lacks gets 404.

**Cost:** One comparison for each decision about a request.

**Test:** `requests_that_wait_for_a_lost_track_are_denied` and `restore_without_added_track_aborts_edge.py`.
