# RW3: a jump of the continuity counter cost a complete frame

**Found by** a model reviewer of the fix of KB21. An SRT sender that relayed files of ffmpeg's `segment` muxer lost the last frame of each.

**Cause.** Any jump discarded the pending PES packet, which for video is the previous frame.

**Fix.** If the packet after the jump starts a unit, the pending one is kept when its length or its stuffing shows that it is complete. About one
frame in 90 ends without stuffing that differs from a clock field, and is still dropped.

**Tests.** `missing_packet_is_a_loss_and_a_repeated_one_is_not`, and the case RW3.
