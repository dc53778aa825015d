# G71: a restart at the previous run's last key frame lost its first segment

**Found by** a model tester of the gateway. Release 0.1.0 did not have it.

**Symptom.** ffmpeg published 12.1 s, and the next one began at 12.0 s. Its first segment got 409.

**Cause.** The middle of its first fragment was after the old run's end, so it counted as a late request from a hole of that run.

**Fix.** After a new section, a fragment that overlaps an accepted one is not from a hole.

**Cost.** None.

**Tests.** `breaks::restart_at_the_last_key_frame_of_the_previous_run_loses_nothing` failed before. `tests/cases/run G71`.
