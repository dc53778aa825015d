# E20: a busy edge stalled many viewers at once, without an overload

**Found by** the benchmark: 15 to 41% of the viewers of `steady` stalled at 61 to 79% of the cores.

The link's probes were the first suspect, and are not ruled out. The simulation had never shown it, because its slowdowns had no spare server.

**A cause.** The cluster of `steady` has a second edge, which serves the peers. A trace showed that the measured edge took it for a spare. With a spare, 0.4 s below
the admitted load was enough to shed every viewer beyond the momentary capacity, although the buffers would have absorbed it. Viewers without another pathway then stalled on their 503.

**A partial fix.** That shedding now needs a backlog of 300 ms. In 54 simulated slowdowns to 65% for 0.8 s, a mean of 67 of 780 viewers had stalled. None did in 18 afterwards.

**It is still open.** With that fix, three runs of `steady` on a noisy host stalled 12 to 23%. They had no trace. In the simulation, three deeper slowdowns of a full edge stall 260 viewers with a spare and
60 without, and 80 with a spare but without this shedding. The remedy would be to shed early only those viewers that have another pathway, which the edge does not know yet.

Two smaller faults made single viewers lose a whole interval after any delay:

- The requests that follow a part are read in the next round, which was recognized by starting three quarters of an interval later. After a late round it starts sooner. The edge now states the spacing.
- A viewer that was one part behind got the key of the newest round, if that round answered its reload.

With the second, a slowdown to 80% at 86% of a thread stalled nobody in 18 seeds, instead of somebody in 4.

**Tests.** `slowdown_that_the_reserves_can_absorb_sends_nobody_to_a_spare_server`, `round_that_follows_a_late_one_includes_deferred_input`,
`client_that_is_behind_keeps_its_key_when_a_round_answers_its_reload`.
