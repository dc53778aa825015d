# O17: restarting all origins took over a second

**Found by** a model tester of the operator's tools, who timed the changelog's claim.

**Cause.** After SIGTERM, the listener for shields gave transfers 2 s to finish, but waited for connections to close, and
nothing closed them. So every exit of an origin or a shield took the whole 2 s.

**Fix.** At shutdown, each connection gets GOAWAY after its last transfer. The first version sent it at once, and a test
showed that new fetches then lost their 503.

**Cost.** None found.

**Test.** `shutdown_closes_a_connection_after_its_last_transfer`; `origins_restart_together.py`.
