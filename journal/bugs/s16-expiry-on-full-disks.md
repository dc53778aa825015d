# S16: full disks stopped expiry

**Found by** a model tester of the origins. With disks of 115% of the documented size, ingest got 507 for longer than a
window, and the rewind playlist was then empty.

**Cause.** A segment expired only when media time had passed it, and 507 stops media time. The sizing rule also left out
the retention margin.

**Fix.** An origin that answers 507 commits a report. For the next minute, segments leave the playlists one target
duration after their window has passed by the clock, and expire 2 s later. Always expiring by the clock was rejected:
after any pause of the encoder it would shorten the rewind playlist, and edges would rebuild it for each segment.

**Cost.** On full disks, segments do not get the longer retention of R9. Such disks still refuse uploads until a
collection has run.

**Test.** `full_disks_expire_segments_by_the_clock_alone_but_not_within_the_window`.
