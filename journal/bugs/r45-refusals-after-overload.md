# R45: shields refuse rewinds after the overload has ended

**Since redesigned:** the edge no longer queues rewinds, and cancels those of viewers who have left. See [rewinds by segment](../rewinds-by-segment.md). The text below describes the earlier design.

**Found by:** a model's runs with the narrowed checker, which no longer accepts refusals for 2 s after an overload.

**How it showed:** The scanners of `shield-overload` leave at 20 s, which is also the end of the scheduled overload. Shields
refused 46 fetches that arrived after that, at 20.19 to 20.29 s. A void run of `shield-overload-three-edges` had 196, until
20.55 s. P5b allows no refusal without an overload. No viewer got those refusals.

**Cause, inferred from these times:** The edges still send the queued fetches of viewers who have left, and the shields'
queues are still full.

**Failed attempt:** An edge keeps a rewind's fills after its last viewer has left. `experiments/edge-variants/cancel-unread-rewinds.patch`, on 72aa65d8, drops
those without a byte. Shields then refused 144 fetches after the overload, against 220, in one void run each on two cores. That build also had a variant of
[J5's attempt](j5-timeouts-do-not-nest.md). It cannot reach zero: a request that a viewer sends just before 20 s reaches a full queue
just after, and the edge notices a departure only at its next timer. It was not landed, because those fills also limit a client that cancels its requests.

Extending the scenario's overload would hide it, and was rejected.

**Test:** `tests/cases/run R45`, an expected failure.
