# G23: a pause of the gateway ended its reorder waits

Found by a model tester of the gateway.

**Symptom.** A second pause while a backlog was read cut segments.

**Cause.** The timeout ran on the wall clock, while the missing requests waited in the kernel.

**Fix.** All waits for input count running time, which a 20 ms tick on the same runtime measures. A request also waits
until its track has been silent for as long as the hole lasts, which a real loss has already satisfied.

**Cost.** The gateway wakes 50 times a second.

**Tests.** `requests::pause_while_a_backlog_is_read_ends_no_wait`.
