# Views that show an outage (N16 to N19, N22, O46)

**Problem.** The status, the alerts and the dashboard judged nodes. A channel whose encoder had been dead for 115 s had
healthy nodes, so all three were green. `status --check` noticed a stuck stream only through a streak of refused requests,
which missed an encoder whose requests were 10 s apart (O46).

**Decision.** Judge the stream by its own progress, and delete the streak.

| Source of the idle time | Result |
|---|---|
| Each origin's own timer, which the status already had | It is unknown after a restart, so a rolling restart hides a dead channel |
| The replicated clock | Chosen. It survives restarts and is equal on all origins. It stands still without a quorum, which is an outage of its own. |

The cluster report lists outages once, in Rust, for the command and the dashboard: no quorum, no edge in service, and each
stopped stream. A stream that never had a part is no outage unless its encoder is refused, because operators create streams
in advance.

**Cost.** The documented rolling restart waited for `status --check`, which a dead channel now fails. It waits for
`--check-nodes` instead. A drained edge fails `/readyz`, so `livetier up` reads the body to tell it from an unready one.

**Reports (N18).** The gate `stall_free_percent` leaves out the viewers of failed edges and unjudged groups, and read 99.75%
where 95.6% of all viewers never stalled. Adding up the cohorts would count a viewer once for each cohort in which it
stalled, so the history now also counts first stalls. `all_stall_free_percent` heads every report.
