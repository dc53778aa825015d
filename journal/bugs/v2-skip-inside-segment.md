# V2: players skipped the rest of a segment after an edge's outage

Found by a model tester of the fixes. Both edges were cut off for 12 s after a segment's first part. dash.js always
skipped to the next key frame, and hls.js with the loader did in 3 of 5 runs.

## Cause

A stale edge reset the growing segment. dash.js fetched it again, and appended its first part over the frames at the
playback position. Chromium then continued at the next key frame.

For hls.js, the segment's parts had left the playlist, so it could only load the segment whole or go on to the next. This
is read from its source: the script did not show that skip before the fix.

## Fix

A blocking reload that names a part inside an older segment gets the parts from two segments before that one.
`shouldLoadParts` of hls.js needs that margin.

## Failed attempt

For dash.js, which is still open, a begun response with `hold=true` waited 60 s for its next part. That passed the script,
and was undone. A model tester of the change found that the held reader kept a segment's assembly alive after
`extend_segments` had dropped it, so that all other viewers got a reset for a listed segment
(`held_segment_blocks_other_viewers.py`). It also held a request for longer than P3b allows.

The skip is the player's own. On a healthy edge, a wrapper of `fetch` in the page cut one response after its first part. If it
failed after 3 s, when playback had reached that part, dash.js got the whole segment at its retry and skipped 1.7 s (3 of 3).
If it failed after 50 ms, nothing was skipped (2 of 2). The retry has no `Range`, so no server can leave the first part out.

A seek to the same position restarts the decoder at the key frame. With that in `web/dash-js-recovery.js`, the script showed no skip.

## Limits

Parts are listed only for the last 30 s, which
every edge has. A plain reload gets no older parts: after an outage, every such reload would need its own rendering.

## Cost

A blocking reload that is 3 segments behind is rendered for
that request.

## Test

`returning_viewer_gets_the_remaining_parts_of_its_segment`.
