# G25: one stream took the whole receive buffer

Found by a model tester of the gateway.

**Symptom.** 17 stalled uploads gave the other streams 503.

**Cause.** All streams drew on one semaphore.

**Fix.** A stream gets more only while it holds less than is free.

Waiting fragments added a second way: ffmpeg without `-re` piled up 1,800 requests and used up the connections,
because every fragment caused all waiting ones to be examined. Now only a request's first fragment does, and a stream
may have 512 open requests.

**Cost.** A single stream can use half of `buffer_limit_mib`.

**Tests.** `buffer::tests::stream_that_holds_its_share_leaves_memory_for_another`,
`gateway_input::stream_with_too_many_open_requests_gets_503`.
