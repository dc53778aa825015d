# O51: a copy that was made just after a write of the stamp passed as the original

**Found by** a model tester of the operator's tools. Three origins were copied with `cp -a` just after they stopped, and
restored with `mv` after a reboot. 12 of 12 new parts got the URIs of lost ones.

**Cause.** The [stamp](o19-restore-from-backups.md) allows its change time to be 250 ms later than its content says, because
writing the content changes that time. A copy within those 250 ms passed, and renaming its directory keeps its change time.

**Fix.** The stamp also contains the file's creation time, or its inode number on a file system without one. That shows
every new file, and the change time still shows a file that is overwritten in place.

**Cost.** One more field in the stamp, which release 0.1.0 does not have. A file system with neither creation times nor
stable inode numbers causes new epochs when two origins reboot.

**Tests.** `other_file_is_a_copy_whatever_its_change_time` and `copy_just_after_stamp_reuses_uris.py`.
