# KB18: the rest of an interrupted video segment was not published

**Found by** a model that listed the faults which the documents admitted, and shown on real processes by a model tester.

**Symptom.** With 6 s segments and a key frame each second, one lost request cost a rendition 4 s that had got 200. And an operator's
`discontinuity` during an encoder's stall dropped the remaining frames of the segment.

**Cause.** The rendition's segment was closed at the hole, and it could not begin another inside the other rendition's. After the
discontinuity, a new period needed a key frame.

**Fix.** Under the rules of version 4, the segment stays open while a key frame is expected in it, and the rendition rejoins it
there. A discontinuity follows, as after dropped frames. After an operator's discontinuity, the same run continues with a
segment without a key frame, and the period begins at the next one.

The test of that found a third fault. Without `styp` marks, a segment that began between key frames was split again and again,
and never returned to them. It now ends at the first key frame that all renditions have.

**Rejected.** Beginning the next segment at the common key frame: the other rendition has usually published past it by then.

**Tests.** `rendition_rejoins_its_segment_at_a_key_frame` and `requested_discontinuity_in_a_stall_drops_no_frame` in the sequencer.
The simulation's two exemptions for these are gone. Its check of durations lets a rejoined segment declare the hole's time.

**Cost.** In the second case the discontinuity is one segment later than the reply's `next_msn`.
