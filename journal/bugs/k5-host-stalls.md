# K5: stalls of the machine excused time limits without a bound

Found by a model audit of the checker.

**Symptom.** A run of 20 s with a stall of 12 s passed.

**Cause.** A measured stall counted as a pause of every node.

**Fix.** The findings ignore stalls. A second evaluation with them decides whether a violation fails the run or voids
it. Rejected: a cap on the excused time, which still passes a missed limit; voiding every run with a stall, although it
kept every limit; and comparing the time of each proof with the stalls, because a proof can be dated before the stall
that delayed its request.

**Cost.** A run with a stall is evaluated twice.

**Tests.** `tests/cases/run K5`, `stall_of_the_machine_voids_only_the_time_limits_that_were_missed_in_it`.
