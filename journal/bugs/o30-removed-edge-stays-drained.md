# O30: a removed edge could not be undrained

**Found by:** A model tester of the operator's tools.

**How it showed:** A new edge of that name started drained.

**Cause:** `--undo` required the edge in the configuration.

**Fix:** It also accepts a name that the policy lists as drained.

**Cost:** None found.

**Test:** `removed_edge_can_be_undrained`; `removed_edge_stays_drained.py`.
