# U2: an HTTP/1.1 player counts as four viewers

**Found by:** A model tester who acted as a new user.

**How it showed:** 103 players showed as 412 viewers.

**Cause:** The same as for [O13](o13-viewers-are-not-connections.md).

**Fix:** HTTP/1.1 connections with one CMCD session are one viewer. Without a session, every four connections with the same
address and token are one, because a proxy or a NAT must not count as a single viewer.

**Cost:** Whole-segment players behind one address, with neither CMCD nor their own tokens, are undercounted.

**Test:** `http1_player_with_four_connections_is_one_viewer` and `http1_players_count_as_several_viewers.py`.
