# H7: a reader above the minimum rate was reset

**Found by:** A model tester of the HTTP server.

**How it showed:** Clients that read 2 to 4 times the documented minimum were reset.

**Cause:** Only a write counted as progress, and a full socket takes the next one after about 128 KiB.

**Fix:** While the socket is full, the client's TCP acknowledgements count.

**Cost:** Two system calls a second for each blocked connection.

**Test:** `reading_from_a_full_socket_counts_as_progress`; `reader_above_minimum_rate_is_reset.py`.
