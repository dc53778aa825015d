# R52: a new shield waited for a paused origin as if in slow start

**Found by:** A model's [final audit](../final-audit.md) of 0.3.0.

**How it showed:** An origin and one of two shields paused together, and the edge refused a playlist after 1.1 s.

**Cause:** The other shield had restarted 0.3 s earlier, and held its first fetches at the paused origin. A fetch that starts on a new
connection gets four times the usual wait before a second origin is asked. That is meant for TCP slow start on long paths. But it applied
at any round trip, and however long the fetch had been held, so the shield waited 1.3 s. The paused peer only mattered because it would have supplied the part.

**Fix:** At a near origin, the longer wait applies only if the part is committed within the connection's first ten round trips.

**Cost:** None measured.

**Test:** `new_shield_leaves_a_near_origin_that_pauses_while_it_holds_the_first_fetches`, and `audit/run --seed 3 --only failover_without`.
