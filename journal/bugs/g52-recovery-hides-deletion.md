# G52: a recovery hid a deletion from a gateway

**Found by** a model reviewer of the fix of G44, and shown in the simulation.

**Symptom.** While a gateway was cut off, its stream was deleted and created again, and `livetier recover` ran. The deleted stream's spool opened the new one.

**Cause.** After a recovery, any other epoch counted as an earlier stream that a backup had brought back.

**Fix.** The status names the last 16 deleted streams of the name. If the gateway's own is among them, it discards the spool.
A first version named only the latest. A model tester deleted the stream twice, after a power cut that counted as a recovery.

**Cost.** One header in the status.

**Tests.** `outages::recovery_does_not_publish_the_spool_of_a_deleted_stream_into_its_successor` failed before.
