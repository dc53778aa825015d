# R6: a lone shield stayed with a slow origin

**Found by:** A model tester of the shields and edges.

**How it showed:** With one shield, and one origin at 30 kB/s, parts were 3 s late.

**Cause:** A second origin was asked after 1 s at the earliest. If the slow origin's probe answers were late too, each
of its chunks restarted the wait.

**Fix:** Since a slow origin can now be told from a large part ([R15](r15-progressing-part-fetched-twice.md)), a shield
that asks no peer waits only 550 ms and a round trip. An origin that sends media counts as slow, not as failed, so its
chunks restart nothing.

**Failed attempts and rejected options:** Two schedules of the seeded simulation then had a second fetch. Its model was
at fault: an origin released held fetches only when a message woke it, which took up to 1 s if no shield followed it.
Origins now wake 50 ms after each commit, as late as a followed one did.

**Cost:** A stall of 550 ms, instead of 1 s, causes a second origin fetch when no peer is asked.

**Test:** `upstream_that_is_slower_than_the_ladder_delays_no_part_by_one_second`; `lone_shield_slow_origin.py`.
