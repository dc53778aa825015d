# G5: an overtaken fragment of one frame cost whole segments

Found by a model tester of the gateway.

**Symptom.** With ffmpeg's per-frame fragments, segments were lost on busy CPUs.

**Cause.** A hole of up to 50 ms counted as none, so the next request did not wait for a 33 ms fragment. That fragment
then looked like a restart.

**Fix.** A fragment continues its run only if the hole is under half a sample. Otherwise it waits, for 3 s if an earlier
request is still open.

**Cost.** None.

**Tests.** `requests::overtaken_last_fragment_is_awaited`.
