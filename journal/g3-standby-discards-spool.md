# G3: a standby discarded media that nobody had published

Found by a model tester of the gateway.

**Symptom.** The active encoder stopped during an outage, or the standby died after its takeover. The other gateway
then discarded 20 s of confirmed media.

**Cause.** Any change of the stream's status counted as covering all time up to that poll.

**Fix.** The status has the date at which the published media ends. The standby discards only segments that start
before it. It converts that date to its own clock with an offset that it measures while the writer publishes at a
steady delay, so the clocks may differ by hours.

The simulation found that the writer can advance between the standby's last poll and its discontinuity, which
repeated a segment. The standby now applies the end date once more after it has the lease.

A run of 20,000 seeds found a wrong guess: slow commits also give a steady delay, which was taken for a clock error
and cost up to three segments. The offset is now measured only while polls are fast, and only from 1 s up.

If the active encoder restarted inside an outage, its gateway crossed the hole at once, and the standby discarded that
time. The active gateway now pauses there for as long as a takeover needs
(`standby_fills_a_hole_in_the_backlog_of_the_active_gateway`).

Rejected: publishing the segment that the takeover interrupted. It would lose nothing and shorten the pause, but
viewers would see up to a segment twice. Also rejected: keeping all tracks within one segment of each other, so that
a takeover cannot pad a trailing track. One slow rendition would then stall all viewers.

Still open, and excused by the simulation's checker: a takeover loses the rest of the interrupted segment, and what
a trailing track had spooled.

**Cost.** A standby keeps its spool through an outage. A hole in a backlog pauses it for up to 3.7 s.

**Tests.** `simulation::tests::standby_publishes_what_the_active_gateway_did_not_whatever_its_clock_says`,
`simulation::tests::gateway_that_was_cut_off_continues_where_its_dead_replacement_stopped`.
