# O52: `drain --wait` missed the players of a stream with long segments

**Found by** a model tester of the operator's tools. With 10 s segments the command exited with 0, and the edge then served a
segment to each of 10 players.

**Cause.** A connection [counted](o13-viewers-are-not-connections.md) for 5 s after a request had arrived, even while the
edge held that request. A player that reloads without blocking is idle for longer than that too.

**Fix.** The timeout is two target durations plus 1 s, and at least 5 s. A connection with a request in progress does not
expire, which covers reloads that are held while the encoder stalls.

**Cost.** With long segments, a drain waits longer for a player that has left an idle connection open: 21 s for 10 s segments.
A renewal, at most one a second for each connection, looks up the stream.

**Tests.** `idle_connection_counts_for_two_target_durations`, `connection_counts_until_after_its_held_request` and
`drain_wait_misses_players_of_long_segments.py`.
