# UC7: a key frame after a pause was separated from its GOP

**Found by** a model tester of the clients, with ffmpeg's documented output and no video for 4 s.

**Symptom.** The key frame was a segment of its own before the gaps, players froze on it, and the other 59 frames of its GOP were not published.

**Cause.** ffmpeg moves a segment's first sample to the end of the previous segment. That key frame therefore had a duration of 4 s.
The reader put the hole after every long sample.

**Fix.** A key frame moves behind its hole. The first attempt moved a sample only if its composition offset covered the hole, as the report
suggested. The case still failed: ffmpeg 5.1 writes no such offset, so nothing shows on which side the pause was.

**Cost.** If the pause did follow the key frame, that picture is now shown at its end. Before, the rest of its GOP was lost.

**Tests.** `key_frame_that_spans_a_hole_stays_with_the_frames_that_need_it`, and `video_pause_separates_key_frame_from_its_gop.py`.
