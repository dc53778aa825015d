# R28: history was requested from silent upstreams

**Found by:** A model tester of the core.

**How it showed:** An edge that was cut off from 6 of 8 shields refused an old segment for 7 s.

**Cause:** Each failure moved on to the next three connected upstreams, and a silent one is still connected.

**Fix:** Only upstreams that answer probes are asked, or the least impaired ones if none does.

**Cost:** None.

**Test:** `history_is_not_requested_from_silent_upstreams`; `history_is_requested_from_silent_upstreams.py`.
