# S9: gaps were shorter than their segments

**Found by** a model tester of the origins. A video track died while the video trailed the audio, and the renditions
drifted 5 to 9 s apart.

**Cause.** Padding followed the leading track, but a gap copied the duration of a video segment that was still open.

**Fix.** A gap takes its end only from a closed segment, of the same kind if possible. A silent video track is padded
only as far as the active video tracks have completed. Copying the audio's duration would have been simpler, but audio
segments differ from video segments by up to a frame. A gap that a writer declares, or that a rejoin causes, cannot
wait, and does take the audio's end.

**Cost.** Video gaps appear as late as the video's own segments.

**Tests.** `gaps_match_the_video_that_trails_the_audio`, `declared_gap_does_not_end_with_an_open_segment`.
