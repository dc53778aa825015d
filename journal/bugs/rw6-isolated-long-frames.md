# RW6: isolated long frames kept shortening the video playlist

**Found by** a model reviewer, with a screen capture that has no frame for 1.5 s in every 8 s. The video playlist fell behind the audio's by over 1 s each time.

**Cause.** No part may be listed above the part target, and a frame cannot be cut. The target rose only after two short segments in a row.

**Fix.** It also rises once several of the last 64 segments are short by over 1 s together. Later long frames are then listed whole.
The test is `part_target_rises_only_if_long_frames_recur`.

**What remains.** The first two such segments stay short, so `long_frame_shortens_video_playlist.py`, which allows 1 s, still fails. Their dates are right.

| Option | Why not |
|---|---|
| Raise the target at the first long frame | One hiccup of the source would add over 4 s to the latency for good. |
| List the segment longer than its parts | Players, and the fleet, then take it for a segment with missing parts. |
| Add parts without samples | Not tried: hls.js parses each part by itself. |
