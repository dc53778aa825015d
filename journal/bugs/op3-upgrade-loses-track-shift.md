# OP3: the upgrade dropped a track's timestamp shift

Found by a model tester of the operator's tools. The audio encoder had once restarted alone. After an upgrade from 0.2.0 the audio
was 10 s ahead of its video, and after one from 0.1.0 it got 412 for good.

**Cause.** The restored encoder had no shifts, so one with a shifted track began a new source with its raw timestamps.

**Fix.** A track of 0.2.0 keeps its shift and its source. Release 0.1.0 stored only shifted times. There a request that does not fit
counts as a jump, and is aligned by its arrival, if another track of the run has continued and its decode time is too late for an
encoder that began while the gateway was down.

**Wrong guess.** The `mfhd` number was first used to exclude such a new encoder, but not every encoder numbers its fragments.

**Cost.** From 0.1.0, that track waits one target duration, and has a small hole.

**Test.** `track_keeps_its_shift`, `track_with_an_unknown_shift_continues_beside_the_others`, and `upgrade_loses_track_shift.py`.
