# OP9: a gateway with a full disk did not start after the upgrade

Found by a model tester of the operator's tools. The upgrade's own outage filled the spool's disk, and the new gateway exited.

**Cause.** The conversion wrote each new file before it removed the old ones.

**Fix.** There is no conversion any more. The spool indexes the old files at each start, uploads from them, and removes those of
a segment together, because only the first has the section.

**Other attempts.** Removing a file before writing its successor loses it in a crash, and the successor is larger. Holding the
converted fragments in memory has no bound but the disk's size.

**Cost.** Each start reads the old files that remain.

**Test.** `spool_on_a_full_disk_is_uploaded`, and `upgrade_with_full_spool_disk.py`.
