# H11: one slow connection could pin the memory of all rewinds

**Found by:** A model, by reading. The test below confirmed that nothing limited one connection.

**How it showed:** An HTTP/2 connection may request 512 old segments, and each stays in memory until it is read. At 2.4 MB that is
about the edge's whole allowance for evicted parts, beyond which every viewer's rewind miss gets 503. That last step was not run.

**Cause:** The allowance had no share for a connection.

**Fix:** A connection with 256 MiB of unsent bodies starts no rewind fetch. Its miss waits up to 850 ms, and then gets 503.

**Cost:** A client that requests more than that at once must retry. Five such connections can still use the whole allowance.

**Test:** `connection_that_does_not_read_pins_a_limited_number_of_rewinds`.
