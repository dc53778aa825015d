# CL4: another language under the same name relabelled the old track

**Found by** a model tester of ingest.

**Symptom.** A restart sent Spanish as `audio`, which had been English. The whole window was then declared Spanish.

**Cause.** The mapping's last rank compared only name and codec, against the manual.

**Fix.** The track is added as `NAME-audio`, and a further language as `NAME-LANGUAGE`. The wait for a late language (IN8) now applies
with one audio track too.

**Tests.** `other_language_under_the_same_name_is_another_track` in the sequencer.

**Cost.** An encoder that corrects a wrong language at a restart gets a new track, and the old one gaps.
