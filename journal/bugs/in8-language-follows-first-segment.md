# IN8: Spanish was published in the English track

**Found by** a model tester of ingest.

**Symptom.** ffmpeg without `-streaming` restarted without its English track, and `stream1` continued with Spanish.

**Cause.** ffmpeg states the language only in its MPD, which follows the first segment. The origins get it with the track's next
append, and had mapped the track by its name before that.

**Fix.** A new run whose audio has no language, where the stream's has one, is selected
only after 0.5 s of further arrivals, or once it is overdue. That also covers two languages that swap their names.

**Tests.** `language_that_follows_the_first_segment_decides_the_track` in the sequencer.

**Cost.** Such a restart is published one upload later, and loses nothing.
