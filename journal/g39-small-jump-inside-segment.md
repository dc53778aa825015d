# G39: a small timestamp jump stays inside a segment

**Found by:** A model tester noticed that the new segmenter's tests had lost the generator of arbitrary jumps.

**How it showed:** With that generator ported, seed 116 joins two audio parts that overlap by 43 ms. A first port, whose
audio was not on a fixed grid as in the original, showed a hole of 19 ms at seed 8.

**Cause:** Not traced. The segmenter appears to treat a fragment within 50 ms of the previous end as its continuation.
Whether 0.1.0 did the same on this input is unknown.

**Fix:** None yet.

**Test:** `positions_increase_and_segments_have_no_holes` is expected to fail.
`positions_increase_under_arbitrary_jumps` runs the same seeds with a tolerance of 50 ms.
