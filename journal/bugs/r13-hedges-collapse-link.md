# R13: an edge's hedges filled its own link

**Found by:** A model tester of the shields and edges.

**How it showed:** On a link at 73%, one pause of 1 s made every later reload get 503. A new simulation with socket
buffers failed in 67 of 72 combinations of part duration, bitrate, utilization and round trip.

**Cause:** A live fetch counted as slow by its duration. Each hedge cancelled bytes that were already in the sockets,
and these delayed the next parts, which were then hedged too.

**Fix:** `engine/flows.rs` judges the connection. It keeps up if it carries the average bitrate of its tracks, or at
least a quarter of a link that does. Its fetches are then not hedged, unless a later part has passed them or a hedge has
overtaken that upstream.

**Failed attempts and rejected options:** Counting only the bytes of open fetches left 24 combinations failing: a
connection that delivered cancelled bytes looked dead, so its next fetches were cancelled too. Bytes are now counted at
the transport. Remembering which upstreams had been slow was rejected, because it blocks the move to one that has
recovered.

**Cost:** An upstream that only just carries the ladder is not left for a faster one, so a part can take about its own
duration. At 85% utilization, recovery from an outage of the link took over 16 s in some cases.

**Test:** `edge_recovers_from_a_pause_on_any_link_that_carries_the_ladder`; `edge_hedges_collapse_its_link.py`.
