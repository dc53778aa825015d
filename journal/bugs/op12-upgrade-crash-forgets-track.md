# OP12: a crash at the end of the spool's conversion forgot a track

Found by a model tester of the operator's tools, who killed the gateway between the removals of two old sections. One track got
412 for good.

**Cause.** The next start restored the encoder from the files that were left, and overwrote the complete state.

**Fix.** The encoder is restored only if `runs.fixed` does not exist, and the old files are removed after that is written.

**Cost.** None.

**Test.** `encoder_continues_although_a_crash_has_left_only_some_old_files`, and `upgrade_crash_forgets_track.py`. The old
sections are now removed after the upload, so that case starts the origins before it kills the gateway.
