# V19: GStreamer shows no frame of a live DASH manifest

Found by a model tester of the fixes. It played the manifest with a constant duration, which `m2-dash-timeline.md`
replaced.

## Cause

The log of GStreamer 1.22 shows that it counts `Period@start` twice when it seeks in a `SegmentTimeline`. It then waits
for segment 899741379.

## Fix

None yet. The timeline stays, because the constant duration gave other players wrong media. GStreamer plays
`master.m3u8`.

## Other attempts

An absolute or `direct` time source, no predicted segments, and a first `S@t` above 0 made no difference. An
`availabilityStartTime` at the first period's start was not tried. It must stay constant after that period expires, so
the timeline would have to store it.

## Cost

GStreamer users must change the URL.

## Test

`gstreamer_plays_no_live_dash.py`, which still fails.
