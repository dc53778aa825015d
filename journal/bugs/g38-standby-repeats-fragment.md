# G38: a standby repeated a fragment of the encoder that fed both gateways

Found by a model tester of real encoders.

**Symptom.** With ffmpeg's `tee`, the input ended with a short part 0. The standby took over and published it again. A
pause of ffmpeg did the same in mid-stream, once in 40 pauses.

**Cause.** A segment shorter than the 200 ms tolerance of the comparison never counted as covered. After a shared pause,
the standby's timeout had already expired, so it raced with the active gateway for the next segment.

**Fix.** Once the writer is overdue, a segment that ends within the tolerance is covered too. After a pause of its own
input, the standby gives the writer the takeover delay again.

**Cost.** A standby whose own input has just resumed takes over 700 ms later.

**Tests.** `simulation::tests::standby_does_not_repeat_a_short_final_segment`,
`simulation::tests::pause_of_an_encoder_that_feeds_both_gateways_causes_no_takeover`.
