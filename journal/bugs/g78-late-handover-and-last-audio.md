# G78: a late handover, and the last audio of a run

**Found by** the gateway's simulation, in 6 of 50,000 seeds with run names.

| Seeds | Cause | Fix |
|---|---|---|
| 51020087, 70002892 | A run without audio counted as starting for an upload interval and the takeover delay. With whole segments that is three uploads, and only then could a complete standby replace it. | It has started by its second upload. |
| 70015557 | The audio after a hole awaited a video key frame of its run, which had already been restarted. The successor went first. | A restarted run gets no further key frame, so its audio is published at once. |

**Tests.** `standby_with_more_tracks_takes_over_in_time` and `last_audio_of_a_run_precedes_its_restart`.

**What remains.** In 1100000722 the timestamps jump by 3 s in a run's last request, which is also late. That equals a lost request of an encoder
that was still running, so its restart counts as a standby and loses 1 s. 7008599 has a recovery, two crashes of the gateway and three steps of the wall clock.
The new run's arrivals then seem to precede the old run's end.
