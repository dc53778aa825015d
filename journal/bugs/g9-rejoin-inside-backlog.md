# G9: a track that rejoined inside a backlog lost its spooled media

Found by a model tester of the gateway.

**Symptom.** 10 to 20 s of confirmed audio became gaps.

**Cause.** The track waited for 6 s of silence on the origins. Meanwhile the others advanced at four times real
time, and the origins padded up to them.

**Fix.** The gateway's lease switches the origins' padding off, and the gateway asks for exactly the gaps that its
spool has.

Rejected: predicting the origins' silence timer in the gateway, which needs no new request. Uploads in flight make
that prediction inexact.

**Cost.** A new request and a lease flag in the ingest API.

**Tests.** `simulation::tests::track_that_rejoins_inside_a_backlog_loses_nothing`.
