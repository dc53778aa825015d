# J1: healthy edges refused viewers during an election

**Found by:** A model auditor, once, on a machine without idle CPU time ([audit-promises.md](../audit-promises.md), seed 7102).

**How it showed:** The leading origin and a shield paused together, and edges answered 503 although a quorum remained.

**Cause:** An edge refused after 1.2 s without a confirmation, and a slow election takes longer. With origins up to 60 ms apart,
none of 12 pauses caused a refusal. At 150 ms, all four did, with 48 refusals.

**Fix:** Once its best upstream has answered "no leader", an edge holds requests for 2.5 s. Nothing is acknowledged meanwhile,
so no other edge has more. The same four pauses then caused no refusal.

**Cost:** An edge that reaches only an origin outside the quorum gets the same answer, and refuses 1.3 s later than before. Its
readiness, and so steering, still changes after 1.2 s. A slower election is covered by [a later change](../upstream-choice.md#bugs).

**Test:** `reload_is_held_longer_during_an_election_than_without_a_path` and `leader_and_shield_pause_together.py`,
whose argument `slow` shows the slower election.
