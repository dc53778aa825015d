# UC7: a key frame after a pause is separated from its GOP

**Found by** a model tester of the clients, with ffmpeg's documented output and no video for 4 s.

**Symptom.** The key frame is a segment of its own before the gaps, players freeze on it, and the other 59 frames of its GOP are not published.

**Cause.** ffmpeg's DASH muxer moves a segment's first sample to the end of the previous segment. That key frame therefore has a duration of 4 s.
The reader puts the hole after a long sample.

**A fix that was undone.** Every long key frame was moved behind its hole. A model tester who reviewed that found two cases of wrong media:

- With B-frames, the key frame's composition offset already spans the pause, so it was presented 4 s late, after its whole GOP.
- ffmpeg's MP4 muxer keeps timestamps, so a long key frame does precede its pause. A screen capture of slides was one slide late.

**A fix that was too narrow.** Decode times moved behind the hole if the composition offsets put the key frame there. This entry then called video with
B-frames fixed, and a model reviewer showed that it was not (RX4): the muxer also rewrites the presentation time of a segment's first sample.
With `-bf 0`, ffmpeg 5.1 writes the same `tfdt`, duration and flags for a key frame that precedes a pause as for one that follows it, so no rule can choose its side.

**Fix.** The key frame is on both sides. It keeps its times, and the reader puts a copy at the end of the hole if the next sample begins there and depends on it.
If the key frame did precede the pause, the copy shows what is on the screen already. If it followed, the copy has its true time. A slide that another key
frame follows gets no copy. Dependent frames that are presented after the hole are decoded after the copy, and a whole GOP that is presented there moves without one.

In three live runs hls.js played the restored GOP twice, and once skipped it after its stall.

**Cost.** One more frame, with any captions in it. A key frame that the muxer has moved is shown during the pause. The copy needs the next sample in the same request,
as both of ffmpeg's forms have it. After a pause later in a GOP, video still resumes at the next key frame (FR7).

**Tests.** `key_frame_before_a_hole_is_repeated_for_the_rest_of_its_gop`, `key_frame_presented_after_a_hole_is_decoded_after_it_and_keeps_its_presentation_time`,
`frames_that_are_presented_before_a_hole_keep_their_times`, and the cases UC7.
