# O1: a replaced origin's old machine delayed the next election

**Found by** a model tester of the operator's tools. Ingest stopped for 20 to 96 s after the leader died.

**Cause.** The old process still had a valid certificate. The answers to its pings went to the new machine, which
subtracted times of another clock and inflated its election timeout.

**Fix.** Each message names its process. Only the process at the configured address receives messages, so a process
counts as the peer once it has answered a request. Messages of any other are dropped, and reported in the status. An
address or a counter in the configuration was the alternative, but two machines can both bind `0.0.0.0`, and `init`
rewrites the nodes.

**Cost.** One more round trip at a start, and about 20 bytes in each message.

**Test.** `second_process_of_a_replica_is_ignored_and_reported` and
`process_that_resumes_after_its_replacement_commits_nothing`.
