# PL7, PL8, PL9, DE13: players left the start of a start-over

**Found by** model testers of players and of delivery. `clips.spec.ts` passed, because it checked only what was downloaded.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| PL7 | Shaka skipped the first 5 s on HLS. | It took the playlist for a sliding window, whose start passed the position between two reloads. | `EXT-X-PLAYLIST-TYPE:EVENT` |
| PL8 | Shaka skipped 7 to 10 s on DASH from the oldest segment. | The position fell out of `timeShiftBufferDepth` during the start. | A clip's depth exceeds the age of its oldest segment by the live window. |
| DE13 | dash.js began 12 s late after an outage. | The depth was the window, which counts only media. | The depth covers the oldest listed segment. |
| PL9 | dash.js played at half speed for 5 s. | It took the presentation delay for a latency target. | A clip states a playback rate of 1. |

For PL7, one more segment before the start also works. It is impossible at a stream's first segment, and ffmpeg would copy it.
An EVENT playlist may lose no segment, so the tag is dropped when the clip's first one expires. That breaks the letter of the
specification for a viewer whose start-over outlasts the window. Beginning later, as proposed for PL8, would withhold media that exists.

**Tests.** `start_over_is_an_event_until_its_first_segment_expires`, `buffer_depth_covers_the_oldest_segment_after_an_outage`, the played
ranges and the rate in `clips.spec.ts`, and the cases of these identifiers.
