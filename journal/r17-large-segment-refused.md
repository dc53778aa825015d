# R17: the parts of one segment timed out behind each other

**Found by:** A model tester of the shields and edges.

**How it showed:** The only viewer of an idle cluster got 503 for segments of 15 MB over 60 Mbit/s.

**Cause:** Each part queued for the connection by itself, in the order of its first byte from the origin. A segment that
took over 800 ms lost its last parts, which could include part 0.

**Fix:** The parts of a segment share one admission, and then take turns by frame. A segment counts as at most half of
the window, so that its audio can pass.

**Failed attempts and rejected options:** Sending the parts in order was rejected: the last ones would still wait for
longer than P5b allows. So was a window of parts at the edge, whose size depends on the link's rate, and which turns
refusals into resets.

**Cost:** A saturated connection has two large segments in service instead of one large part.

**Test:** `lone_viewer_gets_a_large_segment_and_its_audio_on_any_link_that_carries_them`;
`lone_rewind_of_large_segment.py`.
