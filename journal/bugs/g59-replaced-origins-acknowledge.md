# G59: replaced origins acknowledged media

**Found by** a model tester of the operator's tools.

**Symptom.** Two origins resumed after `recover` had replaced them. A gateway with the old configuration lost 10 to 12 s to them.

**Cause.** They still form a quorum, and the client accepted any origin's reply.

**Fix.** The client refuses a reply from before a recovery that it has seen. It accepts one from an origin that had reported that
recovery itself, because that is a restore of an older backup.

**Cost.** If such a restore excludes all origins that had answered a gateway, that gateway spools until it restarts. A gateway that has
never reached the recovered cluster, or has restarted since, cannot tell the old quorum from the real one.

**Tests.** `tests/cases/run G59`, `generation::tests::earlier_generation_is_accepted_only_after_a_restore`.
