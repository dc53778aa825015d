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

## Under overload

`rewind_overload_keeps_live_parts_and_refusals_within_one_second` models `shield-overload-three-edges` in virtual time.
It ran with four seeds, without and with all of the relay's fixes (R13, R17 and J5 were not measured separately).

| Each shield's link, MB/s | Longest live delay before, ms | After | Whole segments delivered before, MB | After |
|---|---|---|---|---|
| 5 | 415 to 489 | 408 to 409 | 46 to 59 | 124 to 154 |
| 4.2 | 487 to 496 | 487 | 24 to 34 | 107 to 119 |
| 3.2 | 1,271 to 7,011 | 639 | 2 to 12 | 67 to 83 |
| 2.6 | 12,672 | 2,775 to 3,161 | 1 to 8 | 18 to 37 |

The segments include hits in the edges' caches. The last row is [J4](j4-live-has-no-precedence.md).

The real scenarios could run beyond the light load only on two busy cores, where all ten runs were void. In four pairs,
a development build with the fixes did worse than the release build of a62ee36. In the one pair of two development
builds, it did better. They are not verified at full load.
