# C2: an origin that `recover` left out overwrote later parts

**Found by** a model in an earlier audit. The origin booted with its disk, ingest stopped, and all 12 parts acknowledged
since `recover` were gone after a restart.

**Cause.** Its terms were higher than those of the recovered pair, so its log counted as the newest.

**Fix.** The high half of a term is a generation, which a forced recovery raises to the Unix time. A counter would not
do: two recoveries that do not know of each other would choose one number, and one log identifier would name two
entries. The returning origin may also have *applied* lost entries. Resetting every follower of an older generation
would wipe the survivor too, when it has the only other copy. So a follower accepts nothing until the leader has shown
that it holds the follower's last committed entry, and replaces its state with a snapshot if not. Until then it
completes no read and takes no copy of a part. The design comes from an earlier tree that never landed.

**Cost.** Protocol version 2.

**Test.** `replica_that_a_forced_recovery_left_out_is_fenced_and_rejoins` (200 schedules with two recoveries each) and
`origin_that_a_forced_recovery_left_out_adopts_the_new_history`.
