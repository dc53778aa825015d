# ME20: segments of long frames were listed too short

A model tester found it with a screen capture that fell from 30 to 2 frames a second. Every 2 s segment then had `EXTINF:1.368`.

A part is listed with at most the part target, and later parts declare its excess. With only long frames, none has room for that.
The target rose only for fragments of over twice its length.

The planner now raises the part target to the longest part once two consecutive segments of a video track are short by over 50 ms. The test is
`segments_of_long_frames_are_listed_with_their_duration`.

Those two segments stay short, and so does a single one that ends with dropped frames. Raising the target for it would add three times that frame to
the latency for good, and a segment's duration is the sum of its parts in the protocol between the tiers.
