# S33: rewinds got 503 while an origin refilled its disk

**Found by** a model tester of the origins and caches. With 50 Mbit/s from each peer, 8 of 12 segments were refused.

**Cause.** The origin fetched a part that it lacked on the connection on which repair keeps 16 MiB in flight.

**Fix.** Rewinds have their own connection between origins. All 12 segments now arrive, in 0.15 to 0.21 s. The live connection was
rejected, because confirmations of writes would wait behind rewinds. So was refusing the fetch, because a shield may reach no other origin.

**Cost.** One more connection to each peer.

**Tests.** `rewind_does_not_wait_behind_a_refill`; `rewind_waits_behind_refill.py`.
