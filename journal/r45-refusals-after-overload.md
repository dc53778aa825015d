# R45: shields refuse rewinds after the overload has ended (open)

**Found by:** a model's runs with the narrowed checker, which no longer accepts refusals for 2 s after an overload.

**How it showed:** The scanners of `shield-overload` leave at 20 s, which is also the end of the scheduled overload. Shields
refused 46 fetches that arrived after that, at 20.19 to 20.29 s. A void run of `shield-overload-three-edges` had 196, until
20.55 s. P5b allows no refusal without an overload. No viewer got those refusals.

**Cause, inferred from these times:** The edges still send the queued fetches of viewers who have left, and the shields'
queues are still full.

**Fix:** None tried. Extending the scenario's overload would hide it, and was rejected.

**Test:** `tests/cases/run R45`, an expected failure.
