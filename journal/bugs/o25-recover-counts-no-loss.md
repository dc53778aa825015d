# O25: after `recover` with two origins, lost parts were not counted

**Found by** a model tester of the operator's tools. `lost_parts` stayed 0, and neither origin became ready.

**Cause.** A part counted as lost only after a 404 from both peers.

**Fix.** A peer that a forced recovery has left out counts as having no copy until it answers again. Lost parts are
retried, so its copies are still used if it returns.

The first fix kept that in memory, so a restarted origin was unready again. It is now in `log/exclusions.v2`.

`livetier publish` exited at the 409 `position_ahead` that follows such a loss. It now continues after a discontinuity.

**Cost.** One more file.

**Tests.** `forced_recovery_without_the_third_origin_counts_the_lost_parts`,
`publish_command_continues_after_a_recovery_that_lost_its_parts`.
