# E12: ExoPlayer ignores Retry-After

**Found by** a model auditor, from its source. The player has never been run here. It is open.

**Symptom.** A 503 excludes a rendition for 60 s, and 503 for the multivariant playlist ends a join after 3 s.

**Cause.** `DefaultLoadErrorHandlingPolicy` of androidx/media reads no header. It retries after 0, 1 and 2 s, and status
503 makes it fall back to another track. P2d requires that status.

**Attempt.** A stale edge held the request for a multivariant playlist for 3 target durations. A model of the retries then
survived an outage of 5 s. It was not kept: every viewer who could join at another edge would wait 6 s for its 503, and it
helps neither in an overload nor against the exclusion.

**Test.** `exoplayer_retries_end_within_outage.py`, an expected failure. It is that model, and not the player.
