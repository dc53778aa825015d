# K7: a dropped link leaked descriptors

Found by a model audit of the checker.

**Symptom.** A long `drop` on viewer links ended the run at the open-file limit.

**Cause.** The proxy accepted each new connection and held it until the drop ended.

**Fix.** During a drop it accepts nothing, so connections wait in the kernel's backlog.

**Cost.** Beyond 4,096 waiting connections, clients retransmit their SYN. Thousands of proxied viewers can still make
the proxies lag, which voids the run.

**Tests.** `tests/cases/run K7`, `connections_abandoned_during_a_drop_cost_no_descriptor`.
