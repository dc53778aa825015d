# R8: the DASH manifest addressed gaps

Found by a model tester of shields, edges and manifests. One track was silent for 10 s. Its segments got 404, and
dash.js froze.

## Cause

A template with a constant duration cannot leave a number out.

## Fix

Gaps form runs of their own in the timeline, and the manifest lists only runs of media. See `m2-dash-timeline.md`.

## Cost

A period for each return of a track.

## Test

`dead_track_leaves_its_period_only_if_players_can_take_another`, and `stored_gaps_become_runs_of_their_own` for data of
format version 1.
