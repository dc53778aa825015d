# UC3: the second added rendition was refused

**Found by** a model tester of the clients, with one DASH output of ffmpeg and the heights [90], [90, 36] and [90, 54, 36].

**Symptom.** The 54p rendition got 409 `incompatible` for its whole run.

**Cause.** Its name `stream1` belonged to audio, and its only alias `stream1-video` to the 36p rendition.

**Fix.** Further aliases have a number. The test then showed a race: the run was selected as soon as each track of the stream had a counterpart, so 54p
replaced 36p if it arrived first. A run that seems to change a resolution now waits for the requests of the next 50 ms.

**Tests.** `renditions_are_added_repeatedly_before_numbered_audio`, and `second_added_rendition_is_refused.py`.

**Cost.** Such a restart is published up to one heartbeat later, which is 0.25 s.
