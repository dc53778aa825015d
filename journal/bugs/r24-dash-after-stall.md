# R24: the live DASH segment got 404 after an encoder's stall

Found by a model tester of shields, edges and manifests. The encoder stopped for 12 s and continued with the next
timestamp.

## Cause

The media stayed 12 s behind the wall clock, from which players computed the live number.

## Fix

The timeline of `m2-dash-timeline.md` and the clock of `c5-dash-clock.md` fix it for new viewers.

A dash.js that was already playing still froze, in 3 of 3 playbacks. It synchronizes its clock only every 30 to 600 s,
so it found its latency above the manifest's maximum, and sought to media that did not exist. The maximum now exceeds
the window. Both playbacks with that change resumed.

## Other attempts

A maximum that grows with the stall has no effect, because dash.js reads it only once. A new `serviceLocation` in each
manifest, meant to clear its blacklist, did not restart its requests.

## Cost

dash.js catches up at 1.1 times the speed instead of seeking.

## Test

`time_source_follows_the_media_and_not_the_wall_clock` and `period_keeps_its_timing_while_the_window_moves`.
