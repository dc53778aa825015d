# CL1: a track that trailed long uploads counted as silent at once

**Found by** a model tester of ingest.

**Symptom.** With uploads every 8 s and video 1.5 s behind the audio, over a third of the video became gaps, without a fault.

**Cause.** A track's silence began at the other track's upload interval. With intervals of 6 s or more, one upload reached the limit.

**Fix.** The first upload counts for at most a third of the limit, so the other track must upload again.

**Tests.** `track_that_trails_long_bursts_gets_no_gaps` in the sequencer.

**Cost.** With such intervals, a track that has really stopped gets its gaps one upload later.
