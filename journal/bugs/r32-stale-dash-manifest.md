# R32: a stale edge serves an old DASH manifest

**Found by:** A model tester of the edge.

**How it showed:** An edge whose links carried less than the stream refused HLS reloads, but served a manifest that was two segments behind.

**Cause:** The read barrier of documents checked the timeline. The manifest lists segments from the listing, which
trails the timeline while bytes are missing.

**Fix:** A manifest needs the same confirmations as a plain reload, of every live track.

**Cost:** While one track is stale, the whole manifest gets 503.

**Test:** `edge_that_lacks_a_committed_part_refuses_the_manifest` and `stale_edge_serves_old_dash_manifest.py`.
