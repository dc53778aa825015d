# CL5: cues ahead of a step back appeared on the earlier video

A model tester of ingest reset a named run's timestamps, with text 2 s ahead of the video. One feed serves all sources of a run, so the new
timeline's cues counted as late ones of the old.

The feed notices that its segments have stepped back, and holds the later cues while the video is closer to the old times than to the new.
See `cues_ahead_of_a_step_back_wait_for_their_video` and `repeated_fragment_is_no_step_back`.

Files without a segment number state no order, so they are not covered.
