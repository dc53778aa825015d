# R37: a region without origins gets no rewind that its peer has evicted

**Found by:** A model tester, in a recorded history with small caches.

**How it showed:** With `shield.disk_mib` below the window and the far shield cut from the origins, old segments got 503 at the far edge in
every attempt (P4a).

**Cause:** A shield fetches a part a second time only for an edge, and expects a peer to use its own origins. The edge kept
rewinds in its region, because its shield still answered probes.

**Fix:** Outside an overload, an edge retries a rewind at a remote shield once all working local ones have refused it.
Letting the peer fetch again would need a new parameter, since it cannot tell that the caller has no origin.

**Cost:** These retries use the retry budget, so a large crowd of rewinders in this state is still mostly refused. At the
start of an overload, an edge can send that budget of 100 retries to another region.

**Test:** `rewind_leaves_the_region_only_after_its_shields_have_refused_it` and `peer_with_full_disk_refuses_only_path.py`.
