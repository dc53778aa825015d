# CL3: subtitles and an event track with one name replaced each other

A model tester of ingest uploaded `news/init.cmft` and `news/init.cmfm`. All cues, or all events, got 200 and vanished. The later section
replaced the earlier, and the other track's samples parsed as empty.

Both sections are kept, and a segment prefers the one with its extension. See
`subtitles_and_event_track_may_differ_only_in_their_extensions`.
