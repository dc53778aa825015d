# S15: a crash just after `recover` left the lost timeline in the caches

**Found by** a model tester of the origins. 14 of 90 new parts got 200 with the wrong bytes.

**Cause.** A task renewed the cluster identifier with a separate proposal, and died with the process.

**Fix.** The loss is a property of the term (its generation), so it is durable with the recovery's first entry, and
every replay renews the identifier there. `recover` returns after a read, which needs that entry on two disks.

**Cost.** None.

**Test.** `crash_at_any_time_after_a_forced_recovery_does_not_hide_the_loss` crashes both origins at each of the first
200 ms.
