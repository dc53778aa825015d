# G39: a small timestamp jump stays inside a segment

**Found by:** A model tester noticed that the new segmenter's tests had lost the generator of arbitrary jumps.

**How it showed:** With that generator ported, seed 116 joins two audio parts that overlap by 43 ms. A first port, whose
audio was not on a fixed grid as in the original, showed a hole of 19 ms at seed 8.

**Cause:** Any fragment within 50 ms of the previous end counted as its continuation, even after a pause or a loss.

**Fix:** A difference of over half a sample is absorbed only between consecutive fragments of a running encoder. Otherwise
it is a jump, which starts a segment. A first attempt trusted consecutive segment numbers alone, and seed 237 has those
across a pause of 11 s. A discontinuity at every such difference was rejected: an encoder with jitter would get one in
each segment.

**Cost:** One discontinuity where there was none.

**Test:** `positions_increase_and_segments_have_no_holes`.
