# R22: a static DASH manifest mapped 58 s to 18 s

Found by a model tester of shields, edges and manifests. The stream had no `decode_time_us`, and was longer than its
window.

## Cause

The first retained segment was given the media time 0.

## Fix

Media time counts from the discontinuity. A later run stores the time that it derives, because the first run expires
before it.

## Cost

None.

## Test

`media_time_without_decode_times_survives_expiry_and_the_end`.
