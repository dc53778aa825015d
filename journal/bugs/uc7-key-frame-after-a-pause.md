# UC7: a key frame after a pause is separated from its GOP

**Status.** Fixed for video with B-frames. Open without them.

**Found by** a model tester of the clients, with ffmpeg's documented output and no video for 4 s.

**Symptom.** The key frame is a segment of its own before the gaps, players freeze on it, and the other 59 frames of its GOP are not published.

**Cause.** ffmpeg's DASH muxer moves a segment's first sample to the end of the previous segment. That key frame therefore has a duration of 4 s.
The reader puts the hole after a long sample.

**A fix that was undone.** Every long key frame was moved behind its hole. A model tester who reviewed that found two cases of wrong media:

- With B-frames, the key frame's composition offset already spans the pause, so it was presented 4 s late, after its whole GOP.
- ffmpeg's MP4 muxer keeps timestamps, so a long key frame does precede its pause. A screen capture of slides was one slide late.

**Fix.** No presentation time changes. If the composition offsets show that the key frame, and the frames up to the long one in its fragment,
are presented after the hole, their decode times move behind it and their offsets shrink by as much. Any other sample stays.

**Why the rest is open.** Moving only the first sample after an `styp` box would spare the MP4 muxer, but would still be a guess.
With `-bf 0`, ffmpeg 5.1 writes the same `tfdt`, duration and flags for a key frame at 6 s that precedes a pause as for one at 10 s that follows it.
With a fixed GOP the two are equally likely. Moving only the decode time there, with an offset of -4 s, was not tried: the frame would be presented
before its own segment.

**Cost.** Without B-frames, video resumes one GOP late if a segment's key frame borders on the pause.

**Tests.** `key_frame_presented_after_a_hole_is_decoded_after_it_and_keeps_its_presentation_time`, `key_frame_presented_before_a_hole_keeps_its_times`,
`key_frame_near_pause_gets_wrong_time.py` and `slide_is_published_after_its_pause.py`. `video_pause_separates_key_frame_from_its_gop.py` shows the open part.
