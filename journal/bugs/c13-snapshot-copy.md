# C13: a snapshot stopped the log while it copied the timeline

**Found by** an audit by a model, which measured 0.4 to 1.2 s at 200 streams with full windows.

**Cause.** The copy allocated each segment's parts under the lock that consensus needs.

**Fix.** Segments and their times are kept in copy-on-write pages of 64, so a copy takes one pointer for each page.
Sharing whole streams was rejected: the next part of each stream would copy it under the same lock.

**Cost.** One more indirection for each lookup of a segment.

**Test.** `clone_shares_the_window_and_keeps_its_state`.
