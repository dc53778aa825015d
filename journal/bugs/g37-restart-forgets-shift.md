# G37: a gateway restart forgot a track's shift

Found by a model tester of encoders and players.

**Symptom.** After a lone restart of one track, a gateway restart turned 6 s into gaps.

**Cause.** The shift was only in memory, and the parts before a merge were discarded.

**Fix.** Each part records its shift, and a track is shifted before any of its parts is queued.

**Cost.** None.

**Tests.** `breaks::gateway_restart_keeps_the_shift_of_a_track`.
