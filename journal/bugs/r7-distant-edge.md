# R7: an edge with a round trip of 800 ms refused all playlists

Found by a model tester of shields, edges and manifests. It reported that it was ready.

## Cause

A confirmation had to be under 700 ms old, and is a round trip old when it arrives.

## Fix

The bound grows with the round trip that all probes have had for a second, up to the 1.2 s at which the edge stops being
ready. Answers that a fault has held do not count.

## Cost

Playlists of such an edge may trail by up to 1.2 s.

## Test

`freshness_bound_allows_for_a_long_round_trip` and `lasting_delay_counts_and_an_outage_does_not`.
