# IN4: starting a standby with a further track stopped the healthy stream

**Found by** a model tester of ingest.

**Symptom.** With `-g 250` on the standby, 6.8 s were skipped. With an intra refresh, the stream stood still while the standby ran.

**Cause.** The planner leaves the selected run just before the standby's next key frame. It took every time after the predicted
one for due, and then excluded the healthy run for as long as the standby had more tracks.

**Fix.** The run is left only at the part that ends at a predicted key frame, by the last three intervals. A run with more
tracks excludes another only while it can start, or expects a key frame within a segment. Otherwise the deselected run
continues without a loss. A locked standby needs a measured interval, because the log continues with it at once.

**Tests.** `standby_with_more_tracks_and_rare_key_frames_stops_nothing` in the sequencer.

**Cost.** A wrong prediction delays the stream by one upload of the standby. With rare key frames it takes over at its third one.
