# KB11: a standby beside a slow encoder was published from its start

**Found by** a model that listed the faults which the documents admitted, and shown on real processes by a model tester.

**Symptom.** The active encoder uploaded whole segments at 0.85 times real time. When it stopped, the standby on the same gateway
repeated the last 19 s.

**Cause.** A second run on one gateway counts as a restart unless steady arrivals prove that both ran together. No two requests
of a slow encoder have the same delay.

**Fix.** Three consecutive requests whose distance is within half of their media's duration prove that too.

**Tests.** `standby_on_the_gateway_of_a_slow_encoder_repeats_nothing` in the sequencer.

**Cost.** None measured. A run that has only ever arrived in one or two bursts still equals a predecessor with late requests.
