# K1: a void run passed

Found by a model audit of the checker.

**Symptom.** Under `--light`, a run with a lagging fleet and violations had the verdict `passed`. Any void run that met
its limits exited with 0.

**Cause.** `--promises-only` ignored voidness in the verdict, but not in each predicate.

**Fix.** Three verdicts with three exit statuses: 0, 1 and 3.

**Cost.** Scripts must accept status 3. The scenario tests do, because a void run hides no wrong answer and a small
machine is often void.

**Tests.** `tests/cases/run K1`, `slow_fleet_voids_the_run_with_or_without_a_missed_time_limit`.
