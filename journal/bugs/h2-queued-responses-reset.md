# H2: responses that the edge had queued were reset

**Found by:** A model tester of the HTTP server.

**How it showed:** A client that read several large HTTP/2 responses without a pause lost the later ones.

**Cause:** Large bodies leave in the order of their requests, but the stall time ran for each stream.

**Fix:** Progress of the connection counts for every stream whose own window is open.

**Cost:** None found.

**Test:** `responses_that_wait_behind_a_progressing_one_are_not_stalled`; `queued_http2_responses_are_reset.py`.
