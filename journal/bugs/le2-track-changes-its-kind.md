# LE2: a track that changed its kind within a run stopped all later runs

**Found by** a model tester who followed the leads of other testers.

**Symptom.** A run's audio track continued with video. Everything got 200, the restarted encoder was not published, and `end` hung.

**Cause.** The cursor kept the mapping, so the planner proposed to change the stream track's kind, which the log refuses.

**Fix.** A cursor holds only while kind and codec stay. The track is then mapped as after a restart: another kind gets another
name, and another codec gets 409. The recording notes where its format changed, so that earlier parts are not attached to
the new track.

**Tests.** `track_that_changes_its_kind_within_a_run_gets_another_name` in the sequencer.

**Cost.** Parts of the old format that are still unpublished when their track is detached are only recorded.
