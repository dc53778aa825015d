# R23: the discontinuity sequence of an idle stream went 2, 0, 2

Found by a model tester of shields, edges and manifests. All segments of the stream had expired.

## Cause

The value came from the first segment, and was 0 without one.

## Fix

A track keeps the start of its last period when its segments expire, and an empty playlist takes the value from there.

## Cost

One segment header for each idle track.

## Test

`discontinuity_sequence_survives_the_expiry_of_all_segments`.
