# O13: a drain misses players that close each connection

**Found by:** A model tester of the operator's commands.

**How it showed:** `drain --wait` reported 0 viewers while 10 played, each request on a new connection.

**Cause:** The reported figure was admission's count of open connections. The drain after SIGTERM used it too.

**Fix:** A separate count, `Audience`, serves reports and drains. A connection that closes after a single request keeps counting for
5 s. One that had several stops at once, so a drain does not wait for players that have moved.

**Cost:** A drain within 5 s of such a request waits for the rest of that time. Each connection updates a hash table once a
second. [O52](o52-drain-misses-long-segments.md) covers players that send no request for over 5 s.

**Test:** `player_that_closes_each_connection_is_a_viewer_until_it_stops` and `drain_wait_misses_viewers.py`.
