# G10: the spool confirmed parts after a failed write

Found by a model tester of the gateway.

**Symptom.** A request that was repeated after 507 got 200, and its media was gone after a restart. Parts that
followed a failed write in one segment had the same fate.

**Cause.** Each part was written once, without regard to its predecessors.

**Fix.** `make_durable` writes all earlier parts of the track that are only in memory, in order, and can be called
again. So the disk never has a hole before a confirmed part.

**Cost.** A track's writes are sequential.

**Tests.** `spool::tests::part_is_confirmed_only_with_the_earlier_parts_whose_write_failed`.

The first version walked and locked every unwritten predecessor for each part, which is quadratic in a burst. A track's
parts now share one lock, and its holder writes them all.
