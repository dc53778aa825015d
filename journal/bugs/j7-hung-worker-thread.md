# J7: an edge with a hung worker thread stays ready

**Found by:** A model that read the server. A model tester reproduced it with ptrace.

**How it showed:** The only playback thread was stopped for 20 s, and `/readyz` stayed 200.

**Cause:** The edge noticed only a thread that had ended. The acceptor kept assigning connections to a hung one, and
shutdown waited for it without a timeout.

**Fix:** The monitor adds its polling interval to a counter that each worker resets every 100 ms. At 3 s the edge is down and the
thread gets no connections, until it runs again. Shutdown abandons such a thread. Comparing timestamps was rejected, because a
pause of the whole process would look like a hang.

**Cost:** One hung thread of many takes the whole edge out of steering.
The other half of J7, an origin's receive windows outside its memory budget, was not examined.

**Test:** `hung_thread_is_reported_and_gets_no_connection_until_it_runs_again`, `server_with_a_hung_thread_stops` and
`hung_edge_worker_stays_ready.py`.
