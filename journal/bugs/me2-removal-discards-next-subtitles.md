# ME2: removing an ended stream discarded the next run's subtitles

A model tester of subtitles uploaded the match's file after a rehearsal had ended. It got 200, and after the deletion the new stream had no
text track. The removal dropped every feed of the name, while the sources of later runs survived.

It now drops only the feeds of runs that it excludes. An upload for such a run is refused. See
`removal_of_a_stream_keeps_only_the_files_of_later_runs`.
