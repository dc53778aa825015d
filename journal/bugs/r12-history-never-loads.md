# R12: history never loaded over a slow link

**Found by:** A model tester of the shields and edges.

**How it showed:** A cold edge with 10 MB of history and 50 Mbit/s refused rewinds for good, and kept its link full.

**Cause:** Each page was requested from three upstreams within 450 ms, and every copy then hit a total timeout of 3 s.

**Fix:** Pages have no total timeout. The next upstream is asked only after a time without a byte of history, and the
first answer cancels the others. In order to leave a slow upstream, one progressing page at a time is repeated after 1.5
s, until a repetition is slow too.

**Failed attempts and rejected options:** Smaller pages were rejected: a track's pages load one after another, so two
hours of per-frame parts would take 36 round trips.

**Cost:** A slow upstream is left after 1.5 s instead of 150 ms. At 1.2 Mbit/s the first frame takes over 150 ms, so the
history loads but is transferred three times.

**Test:** `history_loads_at_the_rate_of_a_slow_link`; `history_never_loads.py`. `history_leaves_a_slow_upstream` guards
the earlier behaviour.
