# PL1, V11: hls.js never loaded the last part before `EXT-X-ENDLIST`

**Found by** a model tester of players, after `clips.spec.ts` had failed by chance. Within 8 s of the live edge, hls.js froze 0.35 s
before the end of a clip with a future `end`. It did the same when a stream's end arrived together with its last part.

**Cause.** One version of the playlist had both the last part and the end tag. `getFragmentAtPosition` of hls.js takes a partly
loaded segment for loaded once the playlist is not live.

| Option | Result |
|---|---|
| Remove the parts from the ended playlist | The loader did that, and lost the media. |
| End a clip when the next segment begins | The tester's patch. It leaves a stream's end unfixed, and a clip stays live if its encoder stops at its end. |
| **Decide by the request** | A blocking reload that lacks a part gets the playlist without the end tag, and without a hint. The next one gets the tag. |

The next reload would race with the part's download, so it is held for 300 ms. The first choice was two part targets,
which the case V8 caught: that exceeds the 600 ms after which our Shaka configuration repeats a request, so Shaka never got the tag.
This also fixes V11's remainder: no viewer needs the parts of an ended playlist any longer.

**Cost.** A player learns of the end up to 300 ms later. A reload without `_HLS_msn` is not protected.

**Tests.** `scheduled_clips.rs`, `end_tag_follows_the_last_part_and_has_no_part_that_outlasts_the_other_kind`,
`blocking_reload_gets_the_end_tag_after_a_delay_within_the_players_timeout`, and the case PL1.
