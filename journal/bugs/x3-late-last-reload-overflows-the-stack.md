# X3: an edge's thread recursed without end for a clip's last reload that it had read late

**Found by** a model that read the edge's code for X2. It was shown in virtual time only, where the test aborted with a stack overflow.

**Trigger.** A blocking reload gets `EXT-X-ENDLIST` 300 ms after its arrival. The edge reads it 120 to 360 ms late, as a busy one does, and its part is
listed, as it is for a clip of a stream that continues.

**Cause.** `retry_late_request` asked `decide_playlist` whether the earlier arrival suffices, and then called `handle_request`. That decided to wait for the
end tag, found the request to be late, and called `retry_late_request` again. With a real clock, the recursion lasts until the 300 ms have passed.

**Fix.** The request is decided once more, and then held. **Cost.** None.

**Test.** `last_reload_of_a_clip_that_is_read_late_waits_for_its_end_tag`.
