# G17: a repeated segment was taken for a restart

Found by a model tester of the gateway.

**Symptom.** Two or three live segments were lost.

**Cause.** The history held 128 fragments, and a repeated first segment after a repeated section always counted as a
restart.

**Fix.** The history holds 2 minutes. Known bytes are a restart only at the start of the run, and only if another track has sent its section again or the encoder goes back by more than three segments.

**Cost.** Memory for up to 8,192 hashes for each run.

**Tests.** `requests::repeated_segment_has_no_effect`.
