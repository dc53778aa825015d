# R47: without a quorum, rewinds failed although an origin had every part

**Found by:** A model tester of the core.

**How it showed:** The shield's preferred origin was cut off from its peers, and one of those then died. Of 50 segments, 21 to 25
still got 503 after 3 s of retries (P4a). With the cut-off origin killed too, all arrived at once.

**Cause:** Both running origins report no leader, so the shield asks the preferred one first, which lacks the parts. Every
fill then needs a retry, and the retry budget allows one in ten.

**Fix:** A refusal by an origin without a leader is a miss, like that of a peer that has lost the part, and its retry is not charged.

**Not built:** Ranking an origin lower after a refusal. That lasts for its `Retry-After`, so the budget would still pay for a burst each second.

**Cost:** Each such rewind takes one more round trip. If the origins are overloaded while they have no leader, each of them is asked once.

**Test:** `shield_without_a_quorum_gets_every_rewind_that_its_preferred_origin_lacks` and `lagging_origin_without_quorum_fails_rewinds.py`.
