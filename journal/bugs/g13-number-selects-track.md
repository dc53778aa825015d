# G13: a segment number selected another track

Found by a model tester of the gateway.

**Symptom.** `video/720.m4s` was published in the track `video-720`.

**Cause.** The name with the number was tried first.

**Fix.** It is tried alone only for the path that carried that track's section. Otherwise it comes second, and only
within that section's directory.

**Cost.** None.

**Tests.** `paths::tests::segment_number_does_not_select_another_track`.
