# G34: a quick restart with continuing timestamps dropped video

Found by a model tester of encoders and players.

**Symptom.** The new run's first one or two segments got 200 and were dropped.

**Cause.** A key frame off the grid could not start a segment while the session seemed to have live video.

**Fix.** Every key frame after a break starts the nearest free segment.

**Cost.** None.

**Tests.** `breaks::restart_with_continuing_timestamps_costs_no_key_frame`.
