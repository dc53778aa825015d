# O38: a rollback to 0.1.0 reused URIs

The design in this entry has since been replaced by [incarnations and branches](../incarnations-and-branches.md).

**Found by** a model tester of the operator's tools. After the rollback of the changelog, 18 of 18 URIs that 0.2.0 had
acknowledged returned other bytes.

**Cause.** The procedure restored three old logs into the release that cannot detect a restore. The copies
are taken before 0.2.0 first runs.

| Option | Verdict |
|---|---|
| Restore the logs, and delete the live streams before an encoder runs | Tried first. One encoder that still retries reuses URIs. |
| Begin new epochs at the upgrade | Every viewer of every upgrade gets 404, for the sake of a rare rollback |
| Go back with empty data directories (chosen) | 0.1.0 draws each new stream's epoch at random, whatever the order of the steps |
| Leave a file that 0.1.0 refuses, outside `log/` (chosen too) | 0.1.0 does not start beside a `*.parts` file of an unknown version |

**Fix.** The changelog has that procedure. The first analysis held that no code could help, and overlooked that a restore of
`log/` keeps `parts/`. Each origin now writes the empty file `parts/upgraded-to-0.2.0.parts` before it serves, and 0.1.0 exits
with an error that names it. With old logs, 18 of 18 URIs were reused before, and now no origin starts.

**What no fix can reach.** If the whole `data_dir` is replaced by a copy from before the upgrade, 0.1.0 reads no byte that
0.2.0 has written, and no process of 0.2.0 runs. Its URIs are then a function of that copy and of the uploads alone. The only lever
is that 0.2.0 never issues those URIs, which means new epochs at every upgrade; but an upgrade must keep the timeline.
`rollback_reuses_uris.py --restore-directories` stays an expected failure.

**Cost.** Going back also gives up the streams that had ended before the upgrade. One more file.

In [format version 3](../format-version-3.md#keeping-older-releases-off-converted-data), the names of the part files replace that file.

**Tests.** `origins_replay_the_timeline_of_0_1_0`; `rollback_reuses_uris.py`, also with `--restore-logs`. It needs a binary of 0.1.0.
