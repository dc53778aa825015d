# UC8: the bridge missed key frames that had two PES packets

**Found by** a model tester of the clients. With the timestamp and the parameter sets in one packet, and the slices in the next, 0 of 350 frames were published.

**Cause.** Each PES packet was classified by itself, so no packet had both a time and a key slice.

**Fix.** A video packet with a time and no slice is joined with the next.

**Tests.** `key_frame_can_continue_in_a_packet_without_a_time`, and its case.
