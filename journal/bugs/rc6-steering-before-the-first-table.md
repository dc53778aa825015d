# RC6: an edge that had just started steered viewers off a healthy pool

**Found by** a model tester of recorded histories. For 3 s after the restart of an edge and its shield, every poll there moved its viewer to that edge.

**Cause.** Until its first table of loads, an edge assumes that every configured edge works, but it knows no member of a pool. A shield withholds the table for 3 s after its own start.

**Fix.** Until then, a poll that names an unknown host is held, like a document before its read barrier. Clusters without pools are unaffected.
Repeating the viewer's present order instead would need the URLs of its clones, which only the table gives.

**Test.** `viewer_of_a_pool_waits_for_the_first_table`, and the case RC6.

**Cost.** If the viewer's member fails in those seconds, this edge tells it only when the table arrives. A new viewer who joins at this edge in that time is not offered the pool.
