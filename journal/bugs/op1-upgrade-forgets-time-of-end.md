# OP1: the upgrade forgot when a stream had ended

Found by a model tester of the operator's tools. A stream ended under 0.2.0, and the next encoder began on its name during the
upgrade. Deleting the ended stream then destroyed the new run's confirmed media.

**Cause.** Only `EndStream` stored the time that separates a stream's runs from its successor's. Without one, the deletion took
its own time.

**Fix.** The entry `UpgradeToVersion4` gives each ended stream without that time the end date of its media. A writer can state
any date, so the result is limited by the proposer's wall clock minus the stream's idle time.

**Other attempts.** The conversion itself was the obvious place, but release 0.3.0 has converted logs that must replay as they did.

**Cost.** A cluster that lacks an origin after the upgrade keeps the fault until that origin is replaced.

**Test.** `stream_that_ended_before_the_upgrade_excludes_only_its_own_runs`, and `upgrade_forgets_time_of_end.py`.
