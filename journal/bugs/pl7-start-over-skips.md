# PL7, PL8, PL9, DE13: players left the start of a start-over

**Found by** model testers of players and of delivery. `clips.spec.ts` passed, because it checked only what was downloaded.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| PL7 | Shaka skipped the first 5 s on HLS. | It took the playlist for a sliding window, whose start passed the position between two reloads. | A live clip lists the segment before it, and `EXT-X-START` skips that. |
| PL8 | Shaka skipped 7 to 10 s on DASH from the oldest segment. | The position fell out of `timeShiftBufferDepth` during the start. | A clip's depth exceeds the age of its oldest segment by the live window. |
| DE13 | dash.js began 12 s late after an outage. | The depth was the window, which counts only media. | The depth covers the oldest listed segment. |
| PL9 | dash.js played at half speed for 5 s. | It took the presentation delay for a latency target. | A clip states a playback rate of 1. |

**Failed attempt (RV2).** The first fix of PL7 was `EXT-X-PLAYLIST-TYPE:EVENT`, which also works at a stream's first segment. A model reviewer then
froze Shaka for good with a rendition switch at the live edge: an EVENT playlist gives it a finite duration, and a track that reaches that ends.

[PL11](pl11-late-reload-skips-start.md) has since widened that margin.

**Remaining.** A start-over from the oldest segment has no previous one, so Shaka still skips there on HLS.

**Cost.** ffmpeg with `-live_start_index 0` begins one segment early. `-prefer_x_start 1` is exact.

Beginning later, as proposed for PL8, would withhold media that exists.

**Tests.** `live_start_over_lists_the_previous_segment_and_starts_after_it`, `buffer_depth_covers_the_oldest_segment_after_an_outage`, the first played
position and the rate in `clips.spec.ts`, and the cases of these identifiers.
