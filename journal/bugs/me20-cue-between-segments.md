# ME20: a cue between two text segments was dropped

A model tester of subtitles lowered the frame rate, so that the listed segments ended before the next began. A cue whose time lay in no text
segment had passed without counting as late.

It moves to the start of the next segment, unless half of it remains there anyway. See `cue_between_two_segments_moves_into_the_next`.
