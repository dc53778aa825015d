# V22: Shaka repeats or skips media after an encoder restart

**Found by** a model tester of the clients. In unmodified Shaka it remains for the first segment of each run.

**Symptom.** In 7 of 11 restarts, Shaka showed 0.3 s twice or skipped 1.7 s, in up to three segments.

**Cause.** The old run's last segment and the new run's first two are not closed by their last part. Shaka takes the
hinted part for one of the open segment, and loads it again as the first of the next. `getSegmentReferenceNeeded_` drops the
second load only if both have the same times within 2 ms, and it gives a hint the part target as its duration.

**Fix.** Shaka reads a `DURATION` attribute on the hint. A full open segment's hint has that of its first part.
In 6 restarts, Shaka loaded 3 or 4 parts twice instead of 18.

**Failed attempt.** The attribute on every hint left 1 repetition in 6 restarts with the same settings. With another
resolution it left 6, and after an outage of 3 s Shaka loaded whole segments again. By its source, a match drops the
independent part, before which alone it appends a new initialization section. Shaka has requested the hint before
anyone knows of the restart, and P2d allows no other answer than the next part.

A response filter in the page then removed the hint, so that Shaka requests only listed parts. On a busy machine, three runs of 6 restarts
had 0, 0 and 4 skips, against 4 in one run without it. The cause of the remaining skips is unknown, and so is the effect on a change of
provider, so the filter was not added to `shaka-preload-hints.js`. Shaka also ignores a hint in the playlist's header, by its source. That
was not built, because it would change the playlist of every client, and put the hint before the tags that apply to it.

With segments that the log cuts, that filter left no skip or repetition in 6 restarts, against 5 without it. It is now in `web/shaka-recovery.js`.

**Cost.** An attribute that the standard does not define, and that other clients must ignore.

**Test.** `hint_has_a_duration_only_after_a_full_open_segment`. `tests/cases/run V22` is an expected failure.
