# dash.js raised errors or never ended when the stream ended

Found by a model tester of players. It requested the segment after the last.

## Cause

It computed numbers from the clock, and a reloaded manifest never became static.

## Fix

The first reload after the end is dynamic, with the final segments. The next is static.

## Other attempts

With only the dynamic manifest, dash.js did not end. With only the static one, it ended, but went on requesting
predicted segments.

The dynamic manifest first had the duration too. A model tester of the fix found that a dash.js that had already stalled
then repeated the last half second for ever. Without the duration it ends. If the end comes over 6 s after the last
part, it can still report an error for a predicted segment.

Holding the request for that segment for 6 s before its 404 let dash.js end without an error. It went on retrying after
the end, so the error would only have come later, and the change was not kept.

## Still open

The first case ends the stream after 0.3 s, which rarely shows anything. With `end` 1 to 12 s after the encoder on a busy machine,
5 of 12 players raised error 27, and 3 did not end. All of those had 4 s or more. One player of another run repeated the last half second.

A stalled dash.js within 1.5 s of the static duration seeks to it. `prepareInnerPeriodPlaybackSeeking` then takes the shorter track for
incomplete, so the media source is not ended. Two other durations were tried, and neither was kept:

| `mediaPresentationDuration` of a reload | Ended | Why it was undone |
|---|---|---|
| The end of the longest track, as now | 9 of 12 | |
| 1 ms before the end of the shortest track | 8 of 15 | The others paused 0.5 s before the end. |
| 2 s after the end, for dash.js only | 27 of 28 | It is false, and a rewound viewer that seeks into those 2 s never ends (2 of 2, against 0 of 2). |

## Cost

One more reload.

## Test

`reload_gets_the_final_segments_before_it_turns_static`.
