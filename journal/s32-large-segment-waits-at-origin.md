# S32: the first part of a large segment waited behind the others at the origin

**Found by** a model tester of the origins and caches. The only viewer got 503 for 6 of 8 segments of 15 MB, with 60 Mbit/s between
shield and origin. This is [R17](r17-large-segment-refused.md), one tier higher.

**Cause.** Each part waited by itself for the connection's 4 MiB, in the order in which its task happened to run.

**Fix.** As in the shield, the parts of a segment that exceeds the budget share one admission, which counts as half of it. Smaller
segments are treated as before. All 8 requests now succeed. Admission by index was rejected for R17's reason: the last parts would time out instead.

**Cost.** A stalled connection can hold 32 MiB more. Beyond 32 MiB, the parts of a segment still wait in any order.

**Tests.** `parts_of_a_large_segment_are_admitted_together_within_a_limit`; `lone_rewind_of_large_segment_at_origin.py`.
