# PL5: Shaka, and then dash.js, did not end a DASH clip

**Found by** a model tester of players, whose runs of `clips.spec.ts` failed in Shaka. [V24](v24-shaka-dash-end.md) has the cause, and the fix: the
duration is the end of the shorter of audio and video.

That fix made dash.js fail the same test, in 1 of 8 runs. It checks the duration every 200 ms, and pauses there. If that check falls into the
few milliseconds by which the other track is longer, the video element never ends.

**Fix.** Only a player that follows the standard `Location`, with its `duration` parameter, gets the shorter duration. It keeps that in the static manifest.

**Tests.** `only_a_viewer_who_requests_the_duration_gets_one_that_both_audio_and_video_reach`, `clips.spec.ts`, and the case PL5.
