# V19: GStreamer showed no frame of a live DASH manifest

Found by a model tester of the fixes. It had played the manifest with a constant duration, which `m2-dash-timeline.md`
replaced.

## Cause

GStreamer 1.22 seeks in a `SegmentTimeline` at the start and after every reload. It adds `Period@start` twice, and
`gst_mpd_client_stream_seek` adds the first listed segment's start to the offset within an `S` element. So it can follow
only a timeline that starts at time 0, in a period that starts at time 0.

## Fix

A request whose `User-Agent` starts with `GStreamer` gets the same periods with a constant duration. A replay keeps its
timeline.

## Other attempts

- An absolute or `direct` time source, no predicted segments, and a first `S@t` above 0 made no difference.
- With `availabilityStartTime` at the first period's start, applied by a rewriting proxy, it showed 437 frames in 15 s.
  With the first segment expired too, it showed 180 and skipped a segment.
- After an encoder's restart, GStreamer shows the new run's first segment twice (5 of 5 runs). It appears to request that number
  by its clock for the old period. `endNumber` on the old period and 4 s more presentation delay left the repetition in 3 of
  5 runs, and were not kept. `gstreamer_repeats_after_encoder_restart.py` is an expected failure.

## Cost

The server reads `User-Agent`, and an HTTP/2 connection keeps its value in the header table.

As at a62ee36, GStreamer computes numbers from its own clock, and repeated 4 s after an encoder's restart. `playbin3`
showed no frame in 4 of 4 playbacks with either version, and played in some other runs.

## Test

`gstreamer_gets_a_nominal_duration_while_the_stream_is_live`, and `gstreamer_plays_no_live_dash.py`.
