# H11: one slow connection could pin the memory of all rewinds

**Found by:** A model, by reading.

**How it showed:** An HTTP/2 connection may request 512 old segments, and each stays in memory until it is read. One requested 400 of 4 MB, and read
0.5 MB/s. Five of five rewinds of another viewer then got 503. After the fix, all five got 200.

**Cause:** The edge's allowance for evicted parts had no share for a connection.

**Fix:** A connection with 256 MiB of unsent bodies starts no rewind fetch. Its miss waits up to 850 ms, and then gets 503.

**Cost:** A client that requests more than that at once must retry. Five such connections can still use the whole allowance.

**Test:** `connection_with_a_large_backlog_starts_no_rewind_fetch`.
