# G24: a restart on identical content was dropped

Found by a model tester of the gateway.

**Symptom.** The whole second run counted as a repetition.

**Cause.** Any fragment of the first run cleared the record of the resent section, and only the run's very first
fragment could show a restart.

**Fix.** A section stays pending for 5 s, and any fragment that a run could have reached since then can claim it.

**Cost.** A restart after a single segment, with identical bytes, counts as a repetition.

**Tests.** `requests::restart_with_identical_bytes_begins_one_period`.
