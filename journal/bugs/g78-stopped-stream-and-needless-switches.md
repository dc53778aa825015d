# G78, G84: a stopped stream, needless switches and a replayed backlog

**Found by** the ingest simulation with run names. A model classified its failing seeds by cause.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 6,000,034,637 | Nothing was published for as long as a dead run's timestamps had jumped, 600 s, beside a healthy standby. | Two runs that began within 0.1 s on two gateways counted as copies of one, although they had different names. | Runs with two names are copies only if they share a sample. |
| 5,400,009,905 | The stream switched between two healthy encoders every 6 s. | After the part target had risen, the gateway joined two fragments, and so appended less often than the planner's timeout. | While the gateway reports, that timeout covers the part target. |
| 130,003,687 | A locked run's late backlog of 4 s was published after its successor's media. | Two late requests had the same delay by chance, which looked like a wrong clock. | A run whose start shows a right clock, and all of whose media precedes its successor's, is superseded. |

**Tests.** Each row has its seeds in a test of the gateway's simulation.

**Undone.** Predicting a locked standby's next key frame from its first one and the stream's segment duration made four late handovers pass. But a standby with rare key frames
then paused a healthy stream, which `standby_with_more_tracks_and_rare_key_frames_stops_nothing` forbids.

**Checker.** If two final runs had no track in common, property 6 required nothing. It now requires all tracks of one of them.

**Result.** Of 50,000 new seeds from 6,200,000,000, 13 fail properties 2 to 7, four of them with wrong media. All 13 fail without these fixes too.

**Open.** `known_failures_with_run_names_pass` has the other seeds. The largest groups:

- A restart counts as a standby, and loses its first segments, because its predecessor's last requests were late or its timestamps jumped.
- A gateway crashes while it holds an unconfirmed fragment from after a jump.
- A handover between encoders that upload whole segments on different grids pauses for up to two segments. The log cannot publish a source only up to the other's key frame.
- A discontinuity comes a segment late, because the next segment is the rest of a split one and has no key frame.

Two later batches of new seeds give the rates of the known issues:

| Seeds | Properties 2 and 3 | Properties 4 to 7 | Property 8 |
|---|---|---|---|
| 50,000 from 6,200,000,000 | 4 | 9 | 10 |
| 25,000 from 6,300,000,000 | 1 | 4 | 6 |
| 30,000 from 6,400,000,000, on the final code | 5 | 6 | 3 |
