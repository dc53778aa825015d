# RA1: silent connections on every link stalled viewers

**Found by:** A model tester who ran earlier cases again.

**How it showed:** One connection to each upstream went silent, as when a firewall forgets it. Parts were 1.4 s late, and reloads got 503.

**Cause:** A hedge only moved to another silent connection. A connection was replaced after 400 to 800 ms without a byte and 1 s without a pong,
and the timeline's connection after 1.5 s of failed probes.

**Fix:** A replacement races with the old connection's pong, so an early attempt loses nothing. It now starts after 350 ms without a byte, and 150 ms plus
two round trips without a pong. The round trip follows a peak at once, which spares an overloaded upstream. The timeline's connection does the same while no upstream works.

**Wrong guesses:** A first version trusted a completed handshake. In the test of a paused link it replaced working connections, so the new one must answer a ping too.
Changing the time of pings broke two unrelated tests: a pong had counted as progress of a live part. It no longer does.

**The connection for rewinds** first kept its wait of 1 s, so rewinds got 503 for about 1.4 s. Its server may only be short of CPU time, or paused by the caller, and a new
connection would then overtake it. The caller now asks on the timeline's connection whether the thread for rewinds runs, and replaces early only after that answer.
The cut requests resume on the new connection. Retrying at another upstream would not do: its idle connection may be silent too, which takes another 0.5 s to notice.

**Cost:** An upstream that pauses for 0.5 s gets a few handshakes from each caller.

**Test:** `silent_connections_to_the_only_upstream_delay_a_live_part_by_less_than_its_hold_back`,
`rewind_resumes_in_time_when_its_connection_to_every_upstream_is_silent`, `rewind_turn_is_answered_only_while_the_runtime_for_rewinds_runs`, and the case RA1.
