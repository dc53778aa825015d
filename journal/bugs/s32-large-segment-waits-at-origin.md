# S32: the first part of a large segment waited behind the others at the origin

**Since redesigned:** a segment is one response, which yields while it is ahead of real time. See [rewinds by segment](../rewinds-by-segment.md). The text below describes the earlier design.

**Found by** a model tester of the origins and caches. The only viewer got 503 for 6 of 8 segments of 15 MB, with 60 Mbit/s between
shield and origin. This is [R17](r17-large-segment-refused.md), one tier higher.

**Cause.** Each part waited by itself for the connection's 4 MiB, in the order in which its task happened to run.

**Fix.** As in the shield, the parts of a segment that exceeds the budget share one admission. Two are admitted at a time. Smaller
segments are treated as before. All 8 requests now succeed. Admission by index was rejected for R17's reason: the last parts would time out instead.

**A regression, found by a model reviewer.** At first each admission took half of the 4 MiB, so two viewers' video left nothing for their
audio, which got 503 in 12 of 24 requests against 4 before. Large segments now take nothing of it.

**Remaining.** `audio_waits_behind_large_segments.py` has two such viewers at 80 Mbit/s, and is an expected failure. In one run each on a very busy
machine, 15 of 20 requests failed before the fix, 5 with the first version and 3 now. If both ask for video first (`--late-audio`), all 10 audio
requests fail after 0.6 s in all three builds. That is the shield's `MAX_FETCH_DELAY`, so they probably never reach the origin.

**Cost.** A stalled connection can hold 32 MiB more. Beyond 32 MiB, the parts of a segment still wait in any order.

**Tests.** `parts_of_a_large_segment_are_admitted_together_within_a_limit`; `lone_rewind_of_large_segment_at_origin.py`.
