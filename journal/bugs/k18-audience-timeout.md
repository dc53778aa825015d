# K18: `fleet --audience` had no set-up timeout

Found by a model tester of the checker.

**Symptom.** A wrong URL ran for the whole duration.

**Cause.** Only the command line set the timeout.

**Fix.** It applies to audience files too, from the first arrival, because a group or a shard may start late.

**Cost.** A run whose first viewers are meant to be refused needs `setup_timeout_s = 0`.

**Tests.** `tests/cases/run K18`,
`audience_file_has_a_setup_timeout`.
