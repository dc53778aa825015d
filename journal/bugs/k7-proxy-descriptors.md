# K7: a dropped link leaked descriptors

Found by a model audit of the checker.

**Symptom.** A long `drop` on viewer links ended the run at the open-file limit.

**Cause.** The proxy accepted each new connection and held it until the drop ended.

**Fix.** During a drop it accepts nothing, so connections wait in the kernel's backlog.

**Cost.** Beyond 4,096 waiting connections, clients retransmit their SYN. Thousands of proxied viewers can still make
the proxies lag, which voids the run.

**Tests.** `tests/cases/run K7`, `connections_abandoned_during_a_drop_cost_no_descriptor`.

**Still open: lag.** `unreachable-edge` with 3,000 viewers was void in 2 of 2 runs on 6 cores that compilers shared. In the
first, the proxies lagged by 58 ms at p99 and the fleet by 31 ms, so the runs do not single out the proxies. A runtime of
their own for the viewers' proxies was rejected: the probe would no longer see their lag, and a late part would be blamed on
the edge. A void run is the true verdict. `tests/cases/run K7` includes that load.

The script of the descriptor leak failed in one void run on 3 busy cores, with a peak of 952 against a limit of 822. The
probable cause is the backlog, which the proxy accepts at once when the drop ends.
