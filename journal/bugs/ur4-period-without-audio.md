# UR4, UR5, DE11: DASH clients left out audio or video

**Found by** a model tester who recorded clients' requests, and one of delivery.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| UR4 | After one run without audio, new Shaka viewers had no sound for a whole window. | Shaka plays a kind only if every period has it. HI9 had repaired only the first period. | Once a later period has the kind, each period without it gets a representation without segments. |
| UR5 | ffmpeg saved 120 of 420 frames of a clip that began in gaps of the audio. | It was redirected to HLS only for several periods, and that clip's first one had been dropped. | It is redirected unless one period has every segment of every track. |
| DE11 | ffmpeg stopped at a live stream's next period. | Only finished manifests were redirected. | Live ones are too, unless they are encrypted, because ffmpeg decrypts only DASH. |

The empty representation has the `EssentialProperty` `urn:livetier:placeholder`. DASH requires a client to ignore such a representation, and dash.js does, so nothing
changes for it. Shaka reads essential properties only of the manifest and of adaptation sets.

**Rejected.** Dropping the period would withdraw media from under a viewer who has joined in it.

**Cost.** A Shaka viewer who rewinds now skips that period instead of playing the whole stream without sound, and needs `shaka-recovery.js` if it lasts over 10 s (V26).
A clip that begins in such a period gets no placeholder, because Shaka could not start there. Dropping that period would remove requested video for every client, so the case `--clip` is open.

**Tests.** `period_without_audio_gets_a_placeholder_once_the_audio_has_returned`, `clip_that_begins_or_ends_in_gaps_of_the_audio_needs_several_periods`,
`ffmpeg_gets_hls_instead_of_a_finished_manifest_with_two_periods`, and the cases.
