# G52: a recovery hid a deletion from a gateway

**Found by** a model reviewer of the fix of G44, and shown in the simulation.

**Symptom.** While a gateway was cut off, its stream was deleted and created again, and `livetier recover` ran. The deleted stream's spool opened the new one.

**Cause.** After a recovery, any other epoch counted as an earlier stream that a backup had brought back.

**Fix.** The status names the latest deleted stream (`previous_epoch`). If that is the gateway's own, it discards the spool.

**Cost.** One field in the status. A gateway that misses two deletions of the name and a recovery still publishes its spool (read, not run).

**Tests.** `outages::recovery_does_not_publish_the_spool_of_a_deleted_stream_into_its_successor` failed before.
