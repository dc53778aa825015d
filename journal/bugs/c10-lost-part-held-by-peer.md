# C10: peers held the request for a part that they had lost

**Found by:** A model auditor of the whole cluster.

**How it showed:** With full shield disks, each of 8 segments took over 3 s.

**Cause:** A shield may neither fetch a lost part from an origin for a peer, nor ask a third shield. It held the request
for 1.2 s, and 7 peers were asked in turn.

**Fix:** Such a request is refused at once, also while the shield is itself searching among its peers. These refusals do
not use the retry budget, and each round asks twice as many peers. An origin is still asked only after all peers.

**Failed attempts and rejected options:** A time limit for the search was rejected, because it repeats an origin fetch
although a distant peer has the part.

**Cost:** Up to four of seven peers can send the same lost part.

**Test:** `lost_part_is_refused_to_a_peer_at_once_and_fetched_again_when_no_peer_has_it`; `full_shield_disks.py`.
