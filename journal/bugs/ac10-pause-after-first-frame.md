# AC10: a pause after the first video frame raises the target duration for good (open)

**Found by** a model tester of the clients, with pauses of 5 and 8 s at the gateway and the bridge.

**Cause.** The reader recognizes a hole by comparing a sample with the previous one, or the next in its fragment. This frame has neither.

**Why it is open.** Shortening every such frame would make holes of all frames of a source that really has one every 5 s, and its dependent frames would be
lost. The two differ only in the next fragment, and the gateway reads and confirms one fragment at a time. No change was built.

**Test.** The ignored `pause_after_the_first_video_frame_is_a_hole`.
