# G12: a read error deleted the spool

Found by a model tester of the gateway.

**Symptom.** One second of EMFILE during a backlog discarded the rest of it.

**Cause.** Every read error counted as corruption.

**Fix.** Only a checksum mismatch, or a file that stays absent for 30 s, discards a part. Other errors are reported
and the read is repeated.

**Cost.** A file that stays unreadable stops its track until the operator repairs or removes it.

**Tests.** `simulation::tests::read_errors_during_a_backlog_discard_nothing_and_are_reported`.
