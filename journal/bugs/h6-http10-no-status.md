# H6: an HTTP/1.0 request ended without a status

**Found by:** A model tester of the HTTP server.

**How it showed:** When the hold of a growing segment ended, the client got 0 bytes.

**Cause:** The head waits for the whole body on HTTP/1.0, and a reset discarded it.

**Fix:** Such a reset becomes 503 with `Retry-After`.

**Cost:** None found.

**Test:** `http10_response_of_unknown_length_is_refused_when_it_fails`; `http10_growing_segment_gets_no_status.py`.
