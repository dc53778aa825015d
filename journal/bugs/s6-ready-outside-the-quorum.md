# S6: an origin was ready outside the quorum, or without its parts

**Found by** a model tester of the origins. Stopping another origin, as documented, then stopped ingest.

**Cause.** Readiness needed only heartbeats, and an origin that learned of no parts counted as holding all of them.

**Fix.** Each origin runs a read barrier every 100 ms, and is ready only after a recent one. Repair dates its
completeness by the start of the barrier that preceded the parts that it has checked.

**Cost.** Ten reads a second for each origin. Readiness comes up to 200 ms later.

**Test.** `follower_that_cannot_reach_its_peers_is_not_ready` and
`follower_that_returns_from_a_partition_is_not_ready_without_the_parts`.
