# SC1: followers that start together took a source's memory

**Found by:** A model tester of scale.

**How it showed:** 30 edges started beside 1,000 streams. Each shield grew from 0.4 to 3.1 GiB, and a running edge delivered parts up to 2.9 s late.

**Cause:** Each feed copied the tail of all streams, and encoded it on its connection's task. Nothing shared or counted tails.
[Subscriptions](../stream-subscriptions.md) had since reduced a starting edge's tail to one stream. Shields, edges of 0.3.0, and returning edges
with many loaded streams still requested large ones.

**Fix:** Feeds that wait for the same large tail share one copy, which a blocking thread encodes. The tails in progress have at most 16,384 tracks.

**Rejected:** Sharing a tail that was copied before the request arrived. A follower that needs a tail after an invalid record ignores one that is not newer.
Sending slices of the shared bytes: one slice in the buffer of a stalled connection keeps the whole tail in memory.

**Cost:** A large tail can wait for others, and for 5 s behind a stalled follower, whose feed then ends.

**Test:** `waiting_feeds_share_one_tail_and_a_stalled_one_delays_them_for_a_limited_time`, and the case SC1.
