# G25: one stream filled the spool of all

Found by a model tester of the gateway.

**Symptom.** ffmpeg without `-re` filled the spool, and other streams got 507.

**Cause.** There was one limit for all streams.

**Fix.** A stream may use an equal share, or as much as it leaves free. A single stream leaves an eighth for those
that start later.

**Cost.** A single stream's outage may last seven eighths as long.

**Tests.** `spool::tests::one_stream_leaves_capacity_for_the_others`.
