# G18: an aborted run shifted the next run's audio

Found by a model tester of the gateway.

**Symptom.** Audio was 3.8 s off for good.

**Cause.** The new run's video joined the session of the aborted run's audio, so the new audio seemed to restart alone.

**Fix.** A restarted track does not join a session whose tracks have all stopped. And a track that breaks alone reuses
the shift of a track that had the same break, which here is 0.

**Cost.** None.

**Tests.** `breaks::run_that_ends_after_one_audio_fragment_shifts_no_later_run`.
