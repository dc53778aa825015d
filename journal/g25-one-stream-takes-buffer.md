# G25: one stream took the whole receive buffer

Found by a model tester of the gateway.

**Symptom.** 17 stalled uploads gave the other streams 503.

**Cause.** All streams drew on one semaphore.

**Fix.** A stream gets more only while it holds less than is free.

**Cost.** A single stream can use half of `buffer_limit_mib`.

**Tests.** `buffer::tests::stream_that_holds_its_share_leaves_memory_for_another`.
