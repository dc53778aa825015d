# Why unmodified players have limits

[Players](../docs/players.md#limits-of-unmodified-players) lists what a viewer sees. Each limit remains because no playlist,
manifest or response that the promises allow removes it. The causes are in these functions of hls.js 1.7.5, Shaka 5.3.8 and
dash.js 5.3.0, and the entries with the same identifiers in [bugs/](bugs/) have what was tried.

| ID | Player | What you see | Cause | Remedy |
|---|---|---|---|---|
| V5, V6 | hls.js, Shaka | While the edge that they poll is down or unreachable, they ignore `steer` and `drain`, and change pathway only after an error. | `scheduleRefresh` and `requestInfo` repeat the failed URL, and only its answer could name another. | The loader, `shaka-recovery.js`, or an address that several edges serve |
| V11 | hls.js | It may not end if `end` arrives with the last part, and one track outlasts the other. | `_streamEnded` needs the middle of the last listed part in both buffers, and this viewer needs those parts. | The loader |
| V2 | hls.js | After an edge's outage, it can skip the rest of a segment. | It retries without `_HLS_msn`, so the edge cannot know which old parts it lacks. | The loader |
| V2 | Shaka | After an edge's outage of over 30 s, it can skip two segments. | It does not continue a segment whose parts are no longer listed. | None |
| V8 | Shaka | At a stream's end it raises error 1001, and never ends. | It has requested the hinted part, and `handleStreamingError_` stops at every answer but a success. | `shaka-preload-hints.js` |
| V22 | Shaka | After an encoder's restart, it can repeat a part or skip a segment. If the restart takes 2 s and changes the resolution, it freezes. | `getSegmentReferenceNeeded_` gives the hinted part a time before anyone knows of the restart. | `shaka-recovery.js` |
| V21 | Shaka | It loses lip sync if one track of a restarted encoder starts late. | `createSegments_` removes a jump of the dates for each track by itself, and the true jumps differ. | `shaka-recovery.js` |
| TR2 | Shaka | After two changes of the encoder it can play half of each segment, or freeze. | A hole of under 1 s makes `getReferenceForMediaSequence_` miss every later segment. `createSegments_` then starts from the newest segment's correction, and subtracts a listed jump again. | `shaka-recovery.js` |
| TR1 | Shaka | With steering on HLS, it can freeze at a restart that follows a change of provider. | `getInitSegmentReference_` creates a reference without a timescale, which `initSourceBuffer_` takes for the loaded one. | `shaka-recovery.js` |
| PL12 | Shaka | It shows no subtitles at the live edge after an encoder's restart. | `createSegments_` gives parts no `discontinuitySequence`, and `TextEngine.setTimestampOffset` keeps the first offset of each number. Text without parts would wait for a whole video segment. | `shaka-recovery.js` |
| KB36 | Shaka, dash.js | They report an event twice across a restart. | Shaka's `generateKey_` includes the times, which `parseEventStream_` cuts at the period's end. dash.js's `addInlineEvents` keeps the events by period. An announced event cannot know its period. | The recovery modules |
| AC8 | hls.js, Shaka | On HLS, a cue outlasts its run. | hls.js's `parseWebVTT` keeps a cue's duration across a discontinuity, and Shaka behaves alike. HLS requires each segment to state that whole duration. | None |
| AC9 | Shaka | In an HLS replay, markers come late after an outage. | `processDateRangeTags_` subtracts the first date from `START-DATE`, while `createSegments_` has removed each jump of the dates from the media. | `shaka-recovery.js` |
| X2 | hls.js | With steering, subtitles and one video rendition, it gives up in a pause of over 7 s. | `ErrorController.onError` changes the pathway at the audio's first timeout. There `playlistError` counts the timeouts of audio and text, and then the video's 503. The third error is fatal unless `getLevelSwitchAction` finds another rendition. | The loader |
| UC5 | hls.js, Shaka | They freeze if no rendition that they know remains. | Both read the multivariant playlist once. | The player page loads it again. |
| UC6 | All three | They cannot join H.264 with open GOPs in Chromium. | Inferred: its software decoder fails at frames whose references precede the first key frame. | Closed GOPs |
| T22, T24 | Shaka | At a switch between locked encoders it can raise error 1011, or repeat a part. | `handleStreamingError_` stops at a gap that nothing follows yet. The repetition is that of V22. | `shaka-recovery.js` |
| T22 | dash.js | It can freeze for 5 s there. | `_jumpGap` waits through a hole in real time once the next period is buffered. | `dash-js-recovery.js` |
| PL10 | Shaka | It skips 5 s of an HLS start-over from the stream's oldest segment. | `getSegmentAvailabilityStart` advances with the clock between reloads, and `reposition_` adds `safeSeekOffset`. No earlier segment exists that the playlist could list. | `shaka-recovery.js` |
| V26 | Shaka | It freezes if the only audio track is absent for over 10 s. | It keeps an old hint, or stops at error 1011, and loads no more video than `bufferingGoal`. | `shaka-recovery.js` |
| V26 | dash.js, Shaka | A live DASH manifest leaves out the time in which the only audio or video is absent. | Browsers play only where they have both, and Shaka refuses a period that lacks one. | That media stays available by HLS. |
| V26 | dash.js | It freezes at a run that has only audio or only video. | `_openMediaSource` keeps the buffers of both types across the period, and it then preloads the next without the missing one. A seek to the following period did not resume it. | HLS |
| V29 | dash.js | It freezes if a restarted encoder's only audio or video starts over three segments late. | The period is listed without that track, since the encoder may have dropped it, and `Stream.updateData` adds no media type later. A second period would leave one that Shaka refuses for the whole window. | `dash-js-recovery.js`, which loads the stream again |
| V3 | dash.js | After an encoder's outage of over 25 s, or one before which a rendition ended early, it stays frozen for as long again. | `_jumpGap` waits through a hole in real time, and its seek searches only 30 s. | `dash-js-recovery.js` |
| V2 | dash.js | It skips the rest of a segment whose download was interrupted. | It retries without `Range`, and appends over the playing frames. | `dash-js-recovery.js` |
| V12 | dash.js | If `end` comes seconds after the last part, it may not end, or repeats the last half second. | `_jumpGap` seeks to the end, after which the media source is not ended. | `dash-js-recovery.js` |
| V12 | dash.js | It raises error 27 when its next segment becomes a gap or the stream's end, and plays on. | It requests segments by the clock, and `_retriggerRequest` repeats them whatever later manifests say. | Do not stop it for that error. |
| V19 | GStreamer 1.22 | It plays a live `manifest.mpd` only if the segments are regular, and repeats 2 to 4 s after an encoder's restart. | It cannot follow a live `SegmentTimeline`, so it computes numbers from its clock. | Play `master.m3u8` |

These also need care in an application:

- hls.js shows no frame of an ended stream whose playlist begins with a gap in the video, as when a sender joined between key frames.
  Add `?start=0`, which begins at the first video.
- hls.js does not catch up after a stall unless `maxLiveSyncPlaybackRate` is set.
- After a power cut of the origins, Shaka and dash.js report an error for the part or segment that was renamed, and then
  continue. An application must not stop them for it. Shaka does the same for the last hint of a dead audio track.
- When their audio track dies, all three freeze for about 6 s, and then continue with another language. Players that started without
  audio do not add it when it returns.
- ExoPlayer, by its source, ignores `Retry-After`. It gives up a join after 3 s of refusals, and avoids a refused rendition for 60 s.
  `getRetryDelayMsFor` of `DefaultLoadErrorHandlingPolicy` reads only the error count, and retries after 0, 1 and 2 s.
  An application needs its own `LoadErrorHandlingPolicy`.
- An edge that goes silent cannot tell its viewers, and a player with a hold-back of three parts has 0.7 to 1 s in reserve. hls.js
  (`maxTimeToFirstByteMs`) and Shaka (`connectionTimeout`) wait 10 s by default, so they stall. Use the loader or the configuration.
- Shaka avoids a failed host name for 60 s, so providers need distinct host names.
- dash.js raises an `error` event when its provider is killed or refuses, and usually plays on.
- dash.js undoes a seek on the video element. Rewind with `player.seek` or `seekToPresentationTime`.
- dash.js ignores `Retry-After`, and gives a host up after 16 failed attempts at one segment. Without `steering=true`,
  it stops for good when its edge restarts, or is stale for over 16 times 3 target durations.

Shaka can stop 0.1 s before the end of an HLS clip, without an `ended` event. Its `finalizeStreams_` shortens the tracks to one duration before it
aligns them by date, so the earlier track never reaches the end. Give Shaka `manifest.mpd`.
