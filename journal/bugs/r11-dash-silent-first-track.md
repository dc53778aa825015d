# R11: a silent first track left the stream without a DASH manifest

Found by a model tester of shields, edges and manifests. The manifest got 503 while live, and 404 after the end.

## Cause

Periods came from the first video track alone.

## Fix

The runs of all tracks begin periods.

## Cost

A first request waits up to 2.5 s, for 2 s segments, for a track without any segment.

## Test

`silent_first_track_does_not_hide_the_others`.
