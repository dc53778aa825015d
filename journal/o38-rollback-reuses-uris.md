# O38: a rollback to 0.1.0 reused URIs

**Found by** a model tester of the operator's tools. After the rollback of the changelog, 18 of 18 URIs that 0.2.0 had
acknowledged returned other bytes.

**Cause.** The procedure restored three old logs into the release that cannot detect a restore. That release and the
copies, which are taken before 0.2.0 first runs, are beyond the reach of any new code.

| Option | Verdict |
|---|---|
| Restore the logs, and delete the live streams before an encoder runs | Tried first. One encoder that still retries reuses URIs. |
| Begin new epochs at the upgrade | Every viewer of every upgrade gets 404, for the sake of a rare rollback |
| Go back with empty data directories (chosen) | 0.1.0 draws each new stream's epoch at random, whatever the order of the steps |

**Fix.** The changelog has that procedure. No code changed: putting old logs back still reuses URIs
(`rollback_reuses_uris.py --restore-logs`), as every restore under 0.1.0 does. That stays an expected failure.

**Cost.** Going back also gives up the streams that had ended before the upgrade.

**Test.** `rollback_reuses_uris.py` follows the steps for origins, shields and edges. It needs a binary of 0.1.0.
