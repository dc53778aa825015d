# OP17: after an upgrade, a standby's video continued the active encoder's segment

Found by a model tester of the operator's tools. Both encoders sent the same silence, and the standby's gateway reached the new
origins first.

**Cause.** One equal checksum in any track counted as proof that a source was the published run. So did a first part that adjoined
the published end, which two encoders that count from 0 meet by chance.

**Fix.** The old writer's name begins with its gateway's. The planner accepts that weak evidence only from this gateway. Another
must have the last published part of a video track. The command's effect is unchanged.

**Cost.** If the writing gateway is lost, and another has the same encoder but no longer that part, the stream has a discontinuity.

**Test.** `only_the_run_that_was_published_continues_its_segment`, and `upgrade_takes_silence_for_same_run.py`.
