# J7: receive windows lay outside an origin's memory budget

**Found by** a model that read [the flood measurements](../part-replication.md).

**Cause.** Uploads read their bodies at once, or are refused. But a request that takes no body left one unread while it
waited for a quorum or for the gateways. Each HTTP/2 connection with a token could so hold 16 MiB, and there can be 2,048.

**Fix.** Every handler reads or discards its body before it waits. A connection already yields to its handlers after each
16 KiB, so nothing accumulates for longer than the scheduler takes. That is still no fixed number of bytes.

**A failed test.** A flood of such requests stayed under 512 MiB without the fix on a busy machine, probably because each
got its 503 before enough had arrived. The test now also checks that the window opens before the reply.

**Cost.** None found.

**Test.** `requests_that_wait_for_a_quorum_hold_no_receive_window`.
