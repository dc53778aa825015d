# O45: a long power cut of all origins renews the epochs

**Found by** a model reviewer. It is open, as the price of [detecting restored snapshots](o19-restore-from-backups.md).

**Symptom.** After all three machines were off for over 5 minutes, the playlists of the previous epoch get 404.

**Cause.** Three disks of that age are either intact or restored snapshots, and nothing tells which. Keeping the epoch
would give wrong bytes in the second case, which is worse than a reload in the first.

**Test.** `long_power_cut_renews_epochs.py 3` is an expected failure. With 2 origins it passes.
