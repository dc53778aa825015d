# S17: an origin with a slow snapshot transfer never caught up

**Found by** a model tester of the origins. It installed one snapshot after another.

**Cause.** The leader compacted past each snapshot while it was in transit.

**Fix.** A leader keeps in memory the entries that a follower lacks, for as long as that follower answers. The log file
omits them.

**Cost.** Up to 128 MiB of entries on the leader.

**Test.** `replica_catches_up_although_the_leader_compacts_during_each_snapshot_transfer`.
