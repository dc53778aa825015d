# H4: unread requests evicted an encoder

**Found by:** A model tester of the HTTP server.

**How it showed:** Pipelined, unread requests without a token never timed out, and displaced an idle encoder.

**Cause:** A request counted as running from its arrival, but hyper does not poll it while an earlier response is
unread.

**Fix:** It counts from its first poll.

**Cost:** None found.

**Test:** `a_request_behind_an_unread_response_does_not_keep_its_connection`; `tokenless_flood_evicts_encoder.py`.
