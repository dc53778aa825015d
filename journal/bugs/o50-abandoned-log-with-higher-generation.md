# O50: an origin that `recover` left out erased later parts, after a clock error

The design in this entry has since been replaced by [incarnations and branches](../incarnations-and-branches.md).

**Found by** a model tester of the operator's tools. A first recovery ran with a clock that was an hour ahead, and a second
left out its survivor. When that origin returned, 24 of 24 parts acknowledged since were lost, and `status --check` passed.

**Cause.** A [generation](c2-origin-returns-after-recover.md) is the Unix time of its recovery, so the abandoned log had the
higher one. Its first message cleared the mark that it was excluded, and the others adopted its term.

**Attempt, undone** (719d4f09, kept as `experiments/reject-abandoned-log.patch`). A later recovery needs two replicas. So a replica drops the messages of an excluded peer whose log has a higher
generation, until the third replica has that generation too. Both sides report the conflict, and the rejected origin
takes no copy of a part. Three related orders are covered:

| Order | Rule |
|---|---|
| A replica is emptied while the abandoned one runs | Messages carry the sender's exclusions, and a recovering replica follows them |
| A backup of the abandoned log appears after its origin has rejoined | A replica with a leader excludes a recovering peer with an unconfirmed higher generation |
| Two recoveries follow the one with the fast clock | Both chose the generation plus 1, and so the same log identifiers. The step now depends on the clock too. |

| Option | Verdict |
|---|---|
| Compare the generations of terms | Two forced origins begin generations by their own clocks at once, and would reject each other. An empty generation harms no entry, so logs are compared. |
| The quorum begins a generation above the returning one | Needs no operator. But an origin with a replaced peer that still runs is a quorum too, and would overwrite the real one. |
| Reject every higher generation that the third replica lacks | Two old disks beside a current one would no longer recover |
| Use the clock of the operator's machine | Still a clock |

The options were judged by reading, and not built.

The attempt passed the tester's script, but left a backup of the abandoned log winning while the other two had no leader.

**Why it was undone.** A model reviewer of the origins showed that a mark of exclusion can be stale, with correct clocks:

| Trigger | With the attempt | Without |
|---|---|---|
| Two lossless recoveries leave out different origins, and then one origin is emptied | The only current log is rejected, and all origins stay down (3 of 3) | Ready in 2 s |
| Two origins are restored from backups that contain an exclusion, beside the current third | The same (2 of 2) | Nothing is lost |

In both, an operator who followed the printed advice lost every part. The original bug needs two recoveries and a wrong clock, so
it is the lesser one. The reviewer's idea, to ignore the exclusions of a restored or unvalidated disk, was not built.

Two recoveries also get one generation if their clocks show the same second, or are both behind the current generation.

**Tests.** `abandoned_log_with_fast_clock_returns.py` is an expected failure. `stale_exclusion_rejects_current_log.py` and
`restored_exclusion_rejects_current_log.py` fail with the attempt.
