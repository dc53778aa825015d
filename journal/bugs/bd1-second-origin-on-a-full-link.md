# BD1: a shield on a full link fetched live parts from further origins

**Found by:** A model tester of the fix of [KB74](kb74-simulation-excused-overlapping-faults.md). The bug was never released.

**How it showed:** With 5.5 Mbit/s from all origins for a stream of 4.7, four of six runs broke P5a, two of them with about 60 parts.

**Cause:** That fix asked a second origin after 550 ms even while a peer was being asked. A part that waits behind the shield's other live parts
does not count as progressing, although its origin fills the link.

**Fix:** The short wait applies only while the origin sends under a quarter of the overdue tracks' bitrate. Otherwise it is 2.2 s again.

**Wrong guess:** The bytes of all upstreams cannot replace the origin's own. Newer parts from a fast origin then hid the slow one, and three simulation tests failed.

**Cost:** If an origin sends between a quarter and all of the bitrate, and no peer has the part, a second origin is asked only after 2.2 s.

**Test:** `shield_with_a_peer_asks_no_second_origin_during_a_short_overload_of_its_own_link`, and the case BD1, which shows the bug only in some runs.
