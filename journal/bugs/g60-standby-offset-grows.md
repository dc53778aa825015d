# G60: a standby repeated more media the longer it had waited

**Found by** a model tester of the gateway. The fix of G3 caused it.

**Symptom.** A takeover after 20 minutes repeated 1.3 s.

**Cause.** The standby raised its date offset by 0.1% of the published time, in case the other encoder was fast. Only the first measurement lowered it.

**Fix.** That allowance applies only to time without polls. While the writer reports a steady delay, the offset follows the measurement
in both directions, by up to 0.1%.

**Cost.** A standby that cannot poll the writer does not follow a slow encoder clock.

**Tests.** `redundancy::standby_that_has_waited_for_an_hour_repeats_nothing` failed before.
