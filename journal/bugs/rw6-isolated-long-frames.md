# RW6: isolated long frames kept shortening the video playlist

**Found by** a model reviewer, with a screen capture that has no frame for 1.5 s in every 8 s. The video playlist fell behind the audio's by over 1 s each time.

**Cause.** No part may be listed above the part target, and a frame cannot be cut. The target rose only after two short segments in a row.

**Fix.** It also rises once several of the last 64 segments are short by over 1 s together. Later long frames are then listed whole.
The test is `part_target_rises_only_if_long_frames_recur`.

**The first two** such segments still stayed short. The origins already let later parts of a segment list what an earlier one could not, but those parts were full.
The gateway now cuts them shorter, down to one frame each, until the segment has its true duration. The tests are `frames_after_a_long_one_list_its_duration` and
`long_frame_shortens_video_playlist.py`.

**Cost.** Those few parts are listed longer than their media.

**What remains.** A long frame with too few others after it in its segment still leaves that short, until the part target has risen. Its date is right.

| Option | Why not |
|---|---|
| Raise the target at the first long frame | One hiccup of the source would add over 4 s to the latency for good. |
| List the segment longer than its parts | Players, and the fleet, then take it for a segment with missing parts. |
| Add parts without samples | Not tried: hls.js parses each part by itself. |
