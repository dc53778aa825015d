# TR2: after two takeovers, Shaka on HLS played under half of each segment

**Found by** a model tester who followed the runbook. The playlists were right, and without delta playlists Shaka played at full speed.

**Wrong guess.** Shaka does not count the discontinuities that a delta skips. Adding them to `EXT-X-DISCONTINUITY-SEQUENCE` in a response
filter changed nothing: the speed stayed at 0.42 to 0.47.

**Cause.** The video's index was right, and the audio's buffer grew by 0.93 s for each segment: 2 s less the jump of the dates. By its source, `createSegments_`
takes the jumps so far from the newest reference when it does not find the delta's first one, and then counts the listed discontinuity again.
That path was not traced in the player.

**Fix.** `shaka-recovery.js` requests full playlists while they have a discontinuity, which is once for each segment. The edge could
refuse to skip a discontinuity instead, but every viewer's reloads would then grow for a whole window after each takeover. Stock Shaka keeps the fault.
The module now [hides the jump](tr1-shaka-freezes-after-takeovers.md), and needs full playlists only if the dates step back.

**Tests.** `recovery.spec.ts`, and the case TR2: 12 takeovers in two runs, at 0.87 to 1.00.
