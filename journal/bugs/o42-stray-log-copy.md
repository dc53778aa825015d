# O42: a stray `log.v1.bak` stopped an origin

**Found by** a model that read the code. The origin exited with "does not have format version 1 or 2".

**Cause.** Everything after `log.v` or `snapshot.v` counted as a version.

**Fix.** Only a number does. Other files are ignored and kept.

**Cost.** None found.

**Test.** `copies_with_a_suffix_are_ignored_and_kept`.
