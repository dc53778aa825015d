# O25: after `recover` with two origins, lost parts were not counted

**Found by** a model tester of the operator's tools. `lost_parts` stayed 0, and neither origin became ready.

**Cause.** A part counted as lost only after a 404 from both peers.

**Fix.** A peer that a forced recovery has left out counts as having no copy until it answers again. Lost parts are
retried, so its copies are still used if it returns.

**Cost.** That is kept in memory. After a restart the origin is again unready until the third one runs.

**Test.** `forced_recovery_without_the_third_origin_counts_the_lost_parts`.
