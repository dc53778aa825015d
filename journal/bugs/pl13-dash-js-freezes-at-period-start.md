# PL13: dash.js never began a start-over from a run's first segment

**Found by** a model fixer, in the control of another case. `manifest.mpd?start=0` of a young stream showed no frame. The tests had started inside a period.

**Cause.** dash.js limits its first position to the start of the first period, which is also the start of the seekable range. Chromium reports that as `currentTime`
without having sought there, and `VideoModel.setCurrentTime` then skips its seek. Inside a period, the missing segments make dash.js seek again.

**Fix.** The first manifest of such a clip has a latency target 0.1 s below the period's age. Its playback rate stays 1.

**Rejected.** An earlier period start would need a negative `presentationTimeOffset`, and a shorter buffer depth makes Shaka skip (PL8).

**Cost.** dash.js skips 0.1 s of such a start-over, and the time that it takes to start.

**Tests.** `start_over_from_the_start_of_a_period_has_a_latency_just_below_its_age`, and the case.
