# V3: dash.js froze for good after an encoder's outage of 15 s

Found by a model tester of players. hls.js resumed.

## Cause

The period stayed open, so dash.js went on requesting numbers by the clock, and took the new period's segments for the
old period's.

## Fix

The timeline of `m2-dash-timeline.md`, in which a period with a successor has a duration.

A model tester of the fix found that dash.js then froze for twice the outage. It had read the time source while that
stood still, so the new period lay in its future. The time source of a reloaded manifest now runs on
(`time_source_of_a_reloaded_manifest_runs_on_during_an_outage`).

## Cost

That of the timeline.

## Test

`ended_stream_is_static_for_new_players_and_keeps_its_timing_for_others` checks the duration.
