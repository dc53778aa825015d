# LE15: a new section's discontinuity came two segments late

**Found by** a model tester of the operator's tools. Without a run name, the video changed its resolution at segment 4, and the discontinuity was at segment 6.

**Cause.** The gateway holds the first segment of a new section for 2.3 s, in case it is a second encoder's. The audio began two segments meanwhile, and all tracks of
a segment share one period.

**Fix.** A gateway reports a video section that the stream does not use as soon as it arrives. The planner then lets the audio begin a segment only after the video,
as it does at a run's start. It also detaches the video before it releases that audio, which the first version did in the other order.
Holding the audio at every boundary would have added latency to all streams.

**Test.** `new_section_has_its_discontinuity_at_its_first_segment`.

**Cost.** A flag in the gateway's requests, which counts under the rules of version 4. The audio pauses together with the video, and waits for it at each boundary for four target durations after a standby with
another section has begun.

**What remains.** A section inside a segment's request gives no warning, so audio that arrives before it still delays the discontinuity by a segment.
