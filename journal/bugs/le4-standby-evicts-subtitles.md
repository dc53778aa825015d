# LE4: a restarting standby deleted the published run's subtitles

A model tester started a standby 32 times with 8 languages. The least recently updated feed was evicted, which was the published run's file.
Stopped runs also filled the stream's 32 MiB.

Only the feeds of runs that are not being published give way, those of stopped runs first, and before any upload is refused. See
`standby_that_keeps_restarting_neither_displaces_nor_blocks_the_published_run`.

At these limits, the file of a run that has not begun can still be evicted by later ones.
