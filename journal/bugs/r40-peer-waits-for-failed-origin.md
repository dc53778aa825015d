# R40: a shield that served a peer waited 10 s for a failed origin

**Found by:** A model tester, in a recorded history with random faults.

**How it showed:** On a path through two shields, segments that were requested as an origin paused got 503 for 10 s (P4a).

**Cause:** A shield never asked a second origin for a peer, which was to use its own. This peer had none.

**Fix and cost:** Those of [R37](r37-rewind-through-peer-with-full-disk.md): such a peer says so, and is served like an edge.

**Test:** `peer_waits_for_failed_origin.py`.
