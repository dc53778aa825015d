# G56: whole audio segments outran the video's numbers

**Found by** a model tester of the gateway.

**Symptom.** With 2 s of audio and 2.5 s of video in each request, the audio was 4 numbers ahead after 40 s. A takeover then skipped 10 s of video.

**Cause.** Audio was cut only between fragments, and two did not fit into a segment.

**Fix.** A fragment is cut between samples at the video's boundary, if both of its ends are over 250 ms from it.

**Cost.** Audio fragments over 500 ms can be rewritten as two. Their samples are unchanged.

**Tests.** `grid::long_audio_fragments_are_cut_at_the_boundaries_of_the_video` failed before. `tests/cases/run G56`.
