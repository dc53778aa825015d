# OP11, OP13, OP15, OP18, LE17, LE20, OT7, OT8, KB38: the archive command gave up, hung or reported success

**Found by** model testers of the operator's tools.

| Bug | Cause | Fix |
|---|---|---|
| OP11: 4 s of S3 errors ended it. | The library's default retries | After its first write it repeats one for 30 minutes. The library's own timeout cannot be that long, because a signature expires. |
| OP13: no manifest before 64 segments | Checkpoints only between excerpts | Segments finish in order, and the copy of an excerpt stops after 2 s or at an error. |
| OP15: a role without `s3:ListBucket` could not start. | S3 answers 403 for an absent key. | 403 counts as absent, and the first checkpoint only creates files. That also fixes KB38, two commands on one output. |
| OP18, OT7, LE20: a stale origin, a new token or a new authority ended it. | Any 401 was final, and the files were read once. | It asks the other origins, and reloads its files after each failure. |
| LE17: a lost part was retried for 30 minutes. | The cut body counted as an outage. | It fails when every origin has answered without the segment twice, and keeps the earlier ones. |
| OT8: status 0 after SIGTERM | The signal was not part of the result. | Status 1, unless the archive is complete. |

After LE17, the segments that follow the lost one cannot be archived until it has left the window.

**Tests.** `crates/operations/archive/src/output.rs` and `origins.rs`, and the cases of these identifiers.
