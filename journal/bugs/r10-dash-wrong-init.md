# R10: the DASH manifest named a new initialization section for old segments

Found by a model tester of shields, edges and manifests. A track other than the first video track had changed its
section.

## Cause

Periods came from the first video track alone.

## Fix

The runs of all tracks begin periods.

## Cost

None.

## Test

`new_initialization_section_of_any_track_begins_a_period`.
