# ME18: `es.vtt` and `es-419.vtt` became one track

A model tester of subtitles uploaded both, and viewers got two languages at once. Digits at the end of a name always counted as a segment
number.

Digits that end the file's language tag stay in the name. A file with another number gets 409 if it has another language, or other cues for
over 30 s of the previous file's times. See `only_segments_of_one_track_may_differ_in_their_digits`.

Keeping the digits of every long file would make a track of each segment of 60 s. The gateway remembers the previous file only in memory.
