# S28: the documented disk size got 507 with a small window

**Found by** a model tester. With 130% of the documented size and a window of 60 s, uploads stopped for over a second.

**Cause.** The oldest part file, of up to 64 MiB, is not compacted while it expires, until an upload has been refused.
The rule's 7% covers that only from 1 GB on.

**Fix.** The rule adds one file for each window, and the 10 s that two collections take. Compacting earlier would copy
every expiring file, to save 64 MiB.

**Cost.** None: no code changed.

**Test.** `documented_disk_size_gets_507.py` uses exactly the rule, with one window. `--smaller` has the tester's size.
