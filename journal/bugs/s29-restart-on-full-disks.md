# S29: origins that restarted on full disks committed nothing

**Found by** a model tester. Another program had filled two disks. After a restart of both origins, even the deletion
that would free space got 503.

**Cause.** The first write of a process replaces the log, because its end may be torn or unsynced. A new file cannot use
the blocks that the old one has preallocated.

**Fix.** If there is no space for the replacement, and the present file decodes completely to the same term and entries,
that file is written over itself and synced. Appending the replacement was rejected: a crash in the middle would drop
confirmed entries.

**Cost.** None found. A log with a torn end still needs free space.

**Test.** `full_disk_keeps_a_log_only_if_it_equals_its_replacement`; `restart_on_full_disks_stops_log.py`.
