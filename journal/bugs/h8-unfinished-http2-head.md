# H8: an unfinished HTTP/2 head outlived its timeout

**Found by:** A model tester of the HTTP server.

**How it showed:** It was closed after 76 s instead of 10.

**Cause:** A complete HEADERS frame without END_HEADERS left no unread input, which was all that the timer looked at.

**Fix:** The timer also runs while a CONTINUATION frame is expected.

**Cost:** None found.

**Test:** `http2_head_without_its_continuation_times_out`; `unfinished_http2_head_outlives_timeout.py`.
