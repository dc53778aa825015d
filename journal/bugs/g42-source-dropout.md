# G42: a dropout of the encoder's source misaligned audio and video

Found by a model tester with real encoders.

**Symptom.** After a dropout of 5 s, one decode time had dates 4.7 s apart in audio and video, and Shaka lost its lip sync.

**Cause.** ffmpeg lengthens the sample before a dropout. That sample became one segment, listed with the part target as
its duration, so numbers and dates fell behind the timestamps.

**Fix.** A fragment is cut after each sample that exceeds 1 s and the part target, and that sample gets a frame's
duration. The rest is an ordinary hole, which also admits dropouts of over 30 s.

**Cost.** A frame that is meant to last that long is followed by a discontinuity or by gaps.

**Open.** dash.js still freezes after the 404 for a segment that has become a gap, as with 0.1.0.

**Test.** `grid::sample_that_spans_a_dropout_leaves_the_tracks_aligned`.
