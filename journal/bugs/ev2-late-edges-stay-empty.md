# EV2: steering left equal edges at under half of each other's audience

**Found by** the runs of the cup final. Edges that had started cold ended the join wave with 12,000 to 14,000 players, beside 24,000 to 34,000.

**Cause.** An edge's weight followed only its idle time, which hardly differs at a low load. Viewers are not moved off a working edge, so only arrivals can fill a late one.

**Fix.** An edge with less than its capacity's share of the provider's viewers has its weight multiplied by the sixth power of that ratio, up to 4. The limit is there
because an edge can also lack viewers who cannot reach it. Under 200 viewers for each edge the factor stays 1.

The smallest audience divided by the largest, in a simulation of 10 edges of which two start late:

| Final utilization | Start after a third of the wave | After half | After two thirds |
|---|---|---|---|
| 2% | 0.61, now 0.92 | 0.44, now 0.92 | 0.28, now 0.78 |
| 10% | 0.71, now 0.94 | 0.56, now 0.95 | 0.40, now 0.90 |
| 30% | 0.91, now 0.97 | 0.85, now 0.97 | 0.71, now 0.96 |
| 70% | 0.99 | 0.99 | 0.98 |

**Test.** `arrivals_fill_edges_that_start_late_at_any_load`. The event was not run again for this.

**Cost.** An edge that some viewers cannot reach gets up to four times its share of arrivals, who then use their spare pathway. An edge that starts after the wave stays empty.

## The count of viewers

`livetier status` and `edge_viewers` counted a proxy's HTTP/2 connection as one viewer. They now use the estimate that admission derives from its open requests, which is
read once a second. 400 low-latency players on 8 connections show as 397 to 400, where they showed as 8. The test is `shared_connection_counts_as_its_viewers`.
Players that hold no request are undercounted, and a connection that mixes streams counts for that of its latest request.
