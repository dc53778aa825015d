# KB15: media that the stream had replaced by gaps got 200

**Found by** a model that listed the faults which the documents admitted, and shown on real processes by a model tester.

**Symptom.** The audio's uploads stalled for 10 s, and then arrived in order. All got 200, and 8 s of them were only recorded.

**Cause.** After 6 s the stream continues with gaps in that track, and a gap cannot be filled. The gateway refused only media that
was behind its recording's end, and knew nothing of gaps.

**Fix.** Each reply of the origins has the decode times of the track's latest gaps. A request with a fragment that ends in
them gets 409 `time_passed`, and is still recorded. Waiting for the track instead would freeze all viewers.

**Tests.** `media_that_the_stream_has_replaced_by_gaps_is_refused_and_recorded` in the gateway's simulation.

**Cost.** A late repetition of a lost segment now gets 409 too. A gateway that cannot reach the origins, or whose origins are of
version 3, still answers 200.
