# G6: encoders that upload whole segments took the stream from each other

Found by a model tester of the gateway.

**Symptom.** Two healthy encoders took over every 4 s, and segments were published twice.

**Cause.** The standby expected an upload within one part target.

**Fix.** The standby measures the longest interval between the writer's advances over three target durations. Until
it has watched one target duration, it assumes whole segments.

**Cost.** A takeover from a writer that the standby has not watched takes a target duration and the delay: 2.7 s
instead of 1.0 s with the defaults, by the formula.

**Tests.** `simulation::tests::encoders_that_upload_whole_segments_do_not_take_over_from_each_other`.
