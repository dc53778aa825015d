# O45: a long power cut of all origins renews the epochs

The design in this entry has since been replaced by [incarnations and branches](../incarnations-and-branches.md).

**Found by** a model reviewer. It is open, as the price of [detecting restored snapshots](o19-restore-from-backups.md).

**Symptom.** After all three machines were off for over 5 minutes, the playlists of the previous epoch get 404.

**Cause.** Three disks of that age are either intact or restored snapshots, and nothing tells which. Keeping the epoch
would give wrong bytes in the second case, which is worse than a reload in the first.

An origin also counts as off while its process is stopped, or if it restarts after waiting for its peers: it writes no stamp
meanwhile, so that a restart cannot hide a restore.

**Tests.** `long_power_cut_renews_epochs.py 3` and `restart_after_reboot_renews_epochs.py` are expected failures.
The former passes with 2 origins.
