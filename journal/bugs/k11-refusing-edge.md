# K11: an edge that failed every reload passed

Found by a model tester of the checker.

**Symptom.** An edge with a path refused or closed all reloads, and P3b passed.

**Cause.** Only playlists that arrived, and reloads that stayed open, left evidence.

**Fix.** The fleet records the time between consecutive failed reloads of an edge. Over 3 parts published in it, outside
the exceptions, break P3b. A single refusal is not reported, because P2d allows it and it leaves no viewer 4 parts
behind.

**Failed attempt.** Filing only the time since the previous failure split one outage between the tracks.

**Cost.** One more column in the history.

**Tests.** `tests/cases/run K11`, `edge_with_a_path_may_fail_every_reload_for_three_parts_or_in_an_overload`,
`refused_reloads_leave_evidence_for_p3b`.
