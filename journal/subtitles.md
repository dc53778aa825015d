# Subtitles as cues in the timeline

## The problem

A gateway answered every subtitle track with 400. The requirement was WebVTT and IMSC from stock packagers, where a sparse,
late or dead text track never holds up the other tracks, never causes a switch of sources, and never stalls a player.

## Where the text lives

| Option | Verdict |
|---|---|
| A third kind of recording in each source, published part by part like audio | Not built. The planner waits for, pads and compares every track of a source, so each rule would need an exception, and a missed one would be a switch or a delay. A silent track gets gaps only after 6 s, and Shaka loads no video that is a segment ahead of its text. The empty parts would need stored bytes that no encoder has sent. The packagers' formats also do not match the players: hls.js reads no `wvtt`. |
| A rendition that only the edge derives from the video's playlist | Not built. It cannot wait at all, so text that follows its whole segment of video by a few milliseconds would always be 2 s late. It also stops with the rendition that it copies. |
| A track of the timeline whose segments hold cues, which the state machine extends after each command | Chosen. |

The chosen track reuses blocking reloads, deltas, history, expiry, clips and incarnations. Its state is outside the sources, so
no plan can read it. `subtitles_change_nothing_in_audio_and_video` compares the audio and video tracks, and the times of their
publication, with those of the same run without text. Edges render WebVTT for HLS and `wvtt` for DASH from the same cues, and
fetch nothing. The cost is memory: every node has the cues of the window, and a change of the rendered bytes needs a protocol version.

## How long a part waits for its text

A published part is immutable, so a late cue is either awaited or moved. The input was ffmpeg with 2 s segments and 0.33 s
parts, and Shaka Packager's text segments with one cue of 1.5 s each, uploaded 0.1 s after their end. The video carried its frame
number, and headless Chromium recorded the active cues at each frame, for 30 s with one restart of the encoder.

| Rule | hls.js | Shaka, HLS | Shaka, DASH | dash.js |
|---|---|---|---|---|
| Wait until 0.5 s after the segment's end | Mostly under 0.1 to 1.1 s of each cue, some never. Reloads timed out. | 0.5 to 1.3 s of each cue, and **a freeze of 0.7 s in most segments** | All of each cue | 0.6 to 1.2 s of each cue |
| Wait 0.3 s for each part, and then delay the cue | All of each cue, 2 s late | The same, without those freezes | The same | The same |

The first rule was my guess, because it keeps the encoder's times. It fails because a viewer 1 s behind the live edge has passed
most of a segment before its text exists, and because Shaka's `MAX_RUN_AHEAD_SEGMENTS_` stops the video for the text. The
second keeps exact times where the text is early or the video arrives in whole segments too. With text 2.5 s early, all four
displayed each cue from within 0.1 s of its start.

Not built: exact times in the segment files beside delayed ones in the parts. Rewinding viewers would gain 2 s of accuracy, but
a segment would no longer have its parts' content, and the schedule would exist twice.

## What the players needed

| Finding | Change |
|---|---|
| hls.js times a blocking reload out after 0.8 target durations, counts the timeouts of all playlists together, and treats the third as fatal. With subtitles selected, an encoder's restart of 2 s stopped it for good (`audioTrackLoadTimeOut`). | The text [trails the video by one part](#three-timeouts-at-once-x1). |
| With WebVTT and IMSC in one group, Shaka parsed IMSC as WebVTT, raised error 2000 and stopped. hls.js takes every rendition for IMSC if the variant's `CODECS` names it. | The variant names IMSC only if all text is IMSC. Otherwise the rendition has a `CODECS` attribute, which Shaka reads. |
| With steering, Shaka requested the multivariant playlist in place of the subtitles, because it takes no pathway from `SUBTITLES`. | The rendition has a `PATHWAY-ID` attribute, which Shaka reads. |
| Shaka with HLS loaded but never displayed subtitles that were first selected after a change of pathway. By its source, the other host's `EXT-X-MAP` becomes a reference without a timescale, so the text engine never learns the video's timestamp offset. | None in the server, whose pathways need different hosts. With `preferredText`, the cues continued across the move. |
| By its source, hls.js drops a cue whose identifier it has seen, and takes each `mdat` box for one IMSC document. | Identifiers are dropped, and each document gets its own fragment. |
| dash.js does not load a track that joins a period later. | A period lists its text with the video's segment timeline, and the edge holds the request. |

## Three timeouts at once (X1)

At first an edge answered a held reload of a text track after 0.6 target durations, without the requested part. That broke P2c. By the source of hls.js,
`playlistError` counts the errors of all playlists, and only `LEVEL_UPDATED` resets it. After a timeout the player reloads plainly, and blocks again only
once the playlist has advanced. So a pause causes one round of timeouts, and it is enough that the text's comes after the video's plain reload.

| Option | Verdict |
|---|---|
| 503 in place of the early playlist | It counts as an error too, and nothing resets the count before the other two time out. Not built. |
| No parts, or no blocking reloads, for text | Cues would arrive up to a segment after a low-latency viewer needs them. Not built. |
| A larger `PART-TARGET` for text, which lengthens its timeout | `PART-HOLD-BACK` must be twice that, and equal in all playlists. Not built. |
| An extra empty part in a pause | At a segment's end, nobody knows the next segment's date or discontinuity. Not built. |
| The newest text part waits for the video's next part, or for 0.5 s | Chosen. In a pause, the text advances 0.4 to 0.9 s after the video's last part. |

The text is so listed one part later, which is about the 0.3 s that it already waited for a sender. A late cue gains that part.

## A track that a later run adds

An added track gets the earlier segments too. The first version filled them from the current run's cues by decode time, so after a
restart that brought the first subtitles, they appeared on the previous run's video. The segments before the current writer's now have no sender.

It first got only the latest 300 segments, which is more than a new viewer's playlist has. But in a clip or an ended stream, dash.js starts with its latest
track, and hls.js aligns the playlists' first segments (T33). It now gets the whole window, at 2,048 parts for each command, and all at once if the stream ends.

## After an outage of the origins

The two spools first drained independently. In 3 of 14 trials the video won, and confirmed cues were delayed or, beyond 30 s, dropped.
A longer wait in the state machine would not help a sparse sender, which states no progress. So an append of media that is over 1 s
old waits for the older uploads of its stream's outbox, unless that has a fault of its own.

An upload first stated its age, which the origin subtracted from the time of receipt. A request that waited at a paused origin so seemed to have arrived
after the run's last media, and its event was never published (T31). The gateway now states the arrival on the cluster clock, and asks for that clock if no
recent reply has stated it. A tolerance alone could not work, since nothing bounds a request's delay.

## Cues and events belong to runs

Later testers found that both had a retention and an identity of their own, and lost confirmed ones in a dozen ways. Each has an entry in `bugs/`.
`tests/sources/subtitles/random.rs` of the sequencer now checks that each cue and event of a published run appears once, on that run. It has restarts,
standbys, holes, outages and repeated uploads, but models the gateway: its spool, its clocks and its HTTP side are not in it.

Its first 1,000 seeds found unnamed uploads on the previous run. One of the next 50,000 (30462) dated an event that followed a hole by the media before
the hole. The newest span now also claims the times after its end.

## The cost without subtitles

An edge served 600 viewers of the reference stream at `--size-scale 0.02`, in a development build on three shared cores. Its CPU time in 10 s,
alternately, was 1,241, 1,379 and 1,457 ms before, and 1,434, 1,289 and 1,360 ms after. The second build also had other changes of
the edge, and a difference under about 10% would not show.

## Captions that start late

A DASH period keeps the descriptions with which it began, so captions that appeared later were never declared there. A period
that begins where the description changes would lose its start once that segment expires, unless the timeline stored it. The planner
instead proposes a discontinuity with unchanged dates, which needs no new record and loses no media.

## `ProducerReferenceTime`

dash.js adds the difference between that element's wall clock and the presentation time to its latency target. The manifest's
`UTCTiming` is the stream's own clock, on which the difference is 0. The HLS program date, which can be shifted, would have been wrong here.
DASH-IF also asks for a copy of `UTCTiming` inside the element. Its URL has the viewer's token, while all viewers share a rendered
period, and a copy without the token got 403 in the edge's tests. So the element has none.
