# O34: a rolling restart waited for ever

**Found by:** A model tester of the fixes.

**How it showed:** With the entries of two nodes changed, `status --check` failed until both had restarted.

**Cause:** The check had just been extended to failed reloads and to differing tokens, and a pending restart counted as
a failed reload.

**Fix:** A pending restart is reported, but does not fail the check.

**Cost:** None found.

**Test:** `rolling_restart_waits_forever.py`.
