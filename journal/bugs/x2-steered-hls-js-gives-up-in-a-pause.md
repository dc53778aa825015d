# X2: steered hls.js with subtitles gives up in a pause of the encoder (partly fixed)

**Found by** a model that repeated the browser tests on a busy machine. The test of subtitles across a restart failed once with `levelLoadTimeOut`.

**Cause.** At the audio's first timeout, stock hls.js changes to the other pathway, loads its three playlists at once, and sends a blocking reload for each.
`playlistError` counts the errors of all three, only a loaded video playlist resets it, and the third error is fatal. There are two sequences:

| The other pathway | Errors | Fatal after |
|---|---|---|
| was used before | All three time out together after 1.6 s. That defeats [the text's delay](../subtitles.md#three-timeouts-at-once-x1). | 3.2 s, in 3 of 3 runs |
| is new | Audio and text time out after 1.6 s. The video's `details` are set only after its reload has been sent, so that has a timeout of 10 s, and gets our 503 after 6 s. | 7.6 s, unless there is another rendition to switch to |

**Fix of the first.** While no audio or video has been listed for two part targets, an edge answers a plain reload of text after 300 ms. The video's
plain reload then resets the count before the text times out. A longer delay would exceed the 600 ms timeout of `shaka-config.json`.

**Why the second is open.** Every reply that we found for it is wrong for another client. These were judged from the source, and not built:

| Reply | Objection |
|---|---|
| 200 in place of the video's 503 | It breaks P2c. |
| An immediate 503 for a reload that arrives during a pause | Every player would get errors in each short pause. |
| Hold the text for three target durations | It would time out after 7.6 s, before the video's retry after 8 s. |
| `Age` above three target durations on the text, which stops its blocking reloads | It is false, and a client that follows the specification's tune-in would ask for a segment that gets 400. |
| One pathway in the steering manifest during a pause | A poll would have to fall into a window of about 1 s, and viewers could not leave a failed edge. |

**Cost.** A viewer who selects subtitles during a pause waits 0.3 s for their playlist.

**Tests.** `plain_reload_of_text_is_delayed_only_while_the_encoder_pauses`, and the cases X2, of which the one without arguments is open.
It is a case, and not an expected failure of the browser tests, because on a busy machine an earlier timeout can change the sequence.
The browser test of a restart loads its second ffmpeg in advance, so that its pause does not include that program's start.
