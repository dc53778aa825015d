# R37: a region without origins gets no rewind that its peer has evicted

**Found by:** A model tester, in a recorded history with small caches.

**How it showed:** With `shield.disk_mib` below the window and the far shield cut from the origins, old segments got 503 at the far edge in
every attempt (P4a).

**Cause:** A shield fetches a part a second time only for an edge, and expects a peer to use its own origins. The edge kept
rewinds in its region, because its shield still answered probes.

**Fix:** Outside an overload, an edge retries a rewind at a remote shield once all working local ones have refused it.
That alone serves only a few viewers, because those retries use the retry budget. So a shield without an origin also says so
in its request, and its peer then treats it like an edge.

**Cost:** The optional parameter `lacks_origin`, which an older shield ignores. At the
start of an overload, an edge can send that budget of 100 retries to another region.

**Test:** `lost_part_is_fetched_again_only_for_a_peer_without_an_origin`,
`rewind_leaves_the_region_only_after_its_shields_have_refused_it` and `peer_with_full_disk_refuses_only_path.py`.
