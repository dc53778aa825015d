# RX3: a gateway that missed a step back refused the rest of its run

**Found by** a model tester who reviewed the fixes for steps back.

**Symptom.** One named run went to two gateways and stepped back by 5 s. One gateway missed three segments around the step, and then answered 409 `run_reused`
to every later one. The stream stopped when the other gateway became unreachable.

**Cause.** That gateway saw only a hole. Its next segment began within 1 s of the end of the recording from before the step, and the origins' numbers prove only
steps of 1 s or more. So the other samples there counted as a second encoder's, and each later fragment inherited the conflict.

**Fix.** Other samples in the recording now move a fragment to the run's next source, if its numbers are higher than those of a later fragment there, or if it follows missing requests after
all media that this gateway has stored there. That needs equal shifts, and no sign of a second encoder. A sweep of the step showed two more forms: an overlap of under 1 s after a missed
request, and a step that ends within the gateway's own last fragment, whose higher segment number was ignored.

Higher numbers alone were not enough: they moved a late fragment that an overlap had hidden, which was then published out of order (seed 4000005705).

**Tests.** `gateway_that_has_missed_a_step_back_continues_the_run` and `gateway_that_missed_step_back_refuses_run.py`.

**Cost.** After a missed overlap the two gateways write different sources, so a failover between them is a switch. A gateway that misses a step of only one track, by about
the length of its hole, still refuses that track: publishing it would break the lip sync.
