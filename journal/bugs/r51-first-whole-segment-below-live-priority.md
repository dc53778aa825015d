# R51: a joining player's first whole segment could be shed (partly fixed)

**Found by:** A model's audit of [subscriptions](../stream-subscriptions.md#what-it-costs).

**How it showed:** A request for a whole segment over two target durations old could get 503 while a live part was late.

**Cause:** A player without parts starts three target durations behind the live edge, but its segments had live priority for only two. Parts had it for four.

**Fix:** One rule for both.

**Cost:** The parts of such a segment are fetched one by one, and are never shed.

**What remains:** The first viewer of a stream that its region did not watch still causes misses at the shields, which take over 1 s where those are short of CPU time.

**Test:** `first_whole_segment_is_fetched_at_live_priority`. The case R51 shows what remains.
