# S35: one slow link limited a refill to 15 MB/s

**Found by** a model tester of the origins and caches. One peer's link had 8 Mbit/s, and the other had no limit.

**Cause.** The checksum chose the peer for each part, the other was asked only after 1 s, and a round of 16 MiB waited for all its parts. So each round took 1 s.

**Fix.** A peer that loses to that later request is asked second for 10 s. In one run each, the refill rose from 14 to 96 MB/s.
A shorter hedge delay was rejected, because it would fetch most parts twice when both links are slow.

**Cost.** One round in 10 s still takes 1 s. Meanwhile the faster peer supplies all parts.

**Tests.** `repair_prefers_the_peer_that_returns_parts_sooner`; `slow_link_limits_refill.py`.
