# O50: an origin that `recover` left out erased later parts, after a clock error

**Found by** a model tester of the operator's tools. A first recovery ran with a clock that was an hour ahead, and a second
left out its survivor. When that origin returned, 24 of 24 parts acknowledged since were lost, and `status --check` passed.

**Cause.** A [generation](c2-origin-returns-after-recover.md) is the Unix time of its recovery, so the abandoned log had the
higher one. Its first message cleared the mark that it was excluded, and the others adopted its term.

**Fix.** A later recovery needs two replicas. So a replica drops the messages of an excluded peer whose log has a higher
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

**Cost.** Three more fields in each message between origins, within the unreleased protocol version 2. After a clock error the
operator must empty the rejected origin. After two recoveries, the origin that the second left out needs both others to rejoin.

**Still open.** The clocks decide if a backup of the abandoned log starts while the other two have no leader, and have not
excluded its origin. If they reboot, the three disks equal a current one beside two backups from before a recovery, where
the higher generation must win. `backup_of_an_abandoned_log_is_rejected_while_its_peers_reboot` is an expected failure. And two recoveries get one generation if their clocks show the same second, or
are both behind the current generation and differ by a multiple of 1,024 s.

**Tests.** `tests/simulation/generations.rs` of the consensus crate, and `abandoned_log_with_fast_clock_returns.py`.
