# S4: a restart preferred a corrupt copy

**Found by:** A model tester of the origins.

**How it showed:** A repaired part counted as stored after a restart although the index named its corrupt copy, so later
faults lost it.

**Cause:** Of two copies, the one in the higher file won. The file for repairs can be older than the live file.

**Fix:** When a file is loaded, a second copy replaces the first unless the first verifies. The index file of a sealed
file is also written again without a copy that a read has found corrupt, which covers a restart before the repair.

**Cost:** A start reads each duplicated part once.

**Test:** `replacement_of_a_corrupt_copy_survives_reopening`, `known_corrupt_copy_does_not_count_after_reopening`;
`restart_revives_corrupt_copy.py`.
