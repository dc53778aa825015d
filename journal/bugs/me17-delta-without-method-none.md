# ME17: a delta lacked `METHOD=NONE`

A model tester of encryption polled deltas across a restart without encryption. A delta's first segment ignored the key of the skipped one
before it.

It gets the tags of the full playlist, or else repeats its key. See `delta_that_begins_with_the_first_clear_segment_ends_the_encryption`.
