# UR6, UR7, UR8, UC5: replays, copies and playlists after a change of the tracks

**Found by** model testers of the clients and of their recorded requests.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| UR6 | hls.js played nothing of an ended stream with an added language. | Only clips had substitutes before a track's first media. | The multivariant playlist of such an ended stream links the playlists of a clip. No playlist changes its entries. |
| UR7 | In ffmpeg's copy of a clip, the sound after a restart was 10 s late. | ffmpeg 5.1 and 9.0 correct the jumps of all tracks of one input with one offset. | The documented command opens the clip twice. With one input, the fault remains. |
| UR8 | A dead audio track's playlist started two segments earlier at a cold edge. | That edge could not know that the substitutes had expired. | A playlist that starts at such substitutes waits for their track's history. |
| UC5 | hls.js froze when a restart replaced every rendition. | It reads the multivariant playlist once. | The player page loads the stream again. |

UC5 also froze Shaka when one rendition remained. That was the test's network namespace: Chromium is offline there, and `disableStream` then does nothing.
With `navigator.onLine` set, stock Shaka continued after 11 s, and with its modules after 4 s.

**Rejected.** Substitutes for dead video would also help stock players. But they have no parts, so adaptive switching could return to a dead rendition and stall,
and a silent track is documented to have gaps.

**Tests.** `replay_with_an_added_track_has_the_playlists_of_a_clip`, `playlist_waits_for_the_history_of_its_first_substitutes`, and the cases.
