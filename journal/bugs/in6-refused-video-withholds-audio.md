# IN6: a refused video track withheld the audio

**Found by** a model tester of ingest.

**Symptom.** After a restart with HEVC in the only video track, the audio got 200 and was published only when the encoder stopped.

**Cause.** Audio does not begin a period while the run's video is running, and that counted refused tracks.

**Fix.** They are left out.

**Tests.** `refused_video_withholds_no_audio` in the sequencer.

**Cost.** None.
