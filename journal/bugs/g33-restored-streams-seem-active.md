# G33: a restarted gateway refused new streams

Found by a model tester of encoders and players.

**Symptom.** With 256 idle streams on disk, a new one got 503 for 10 minutes.

**Cause.** Loading a track counted as input.

**Fix.** A restored track has the time of its last part.

**Cost.** None.

**Tests.** `requests::restored_track_keeps_the_time_of_its_last_input`.
