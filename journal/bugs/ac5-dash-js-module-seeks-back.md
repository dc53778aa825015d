# AC5: `dash-js-recovery.js` made a start-over jump back at a restart

**Found by** a model tester of the clients. The viewer saw up to 5.5 s and their markers twice. Stock dash.js passed.

**Cause.** `seekToPresentationTime` limits its target to the end of the window less the original live delay. In a start-over that is the age of the
start, so the limit can lie before the position.

**Fix.** The module seeks only once that limit has passed the position.

**Cost.** As before, a live start-over waits through an outage in real time, as stock dash.js does.

**Tests.** "dash.js never seeks back, ..." in `web/tests/recovery.spec.ts`, and the case.
