# Two cluster tests failed when the machine was slow

**Found by** a model that ran about 25 tests at once on 8 cores. Both tests were wrong, and their assertions are unchanged.

## `standby_takes_over_all_tracks_and_fences_the_paused_gateway`

It saw a second discontinuity in 9 of 36 runs, and in 8 of 36 with the binary from before the latest gateway changes. Each of
those runs took over twice the usual time. The test stopped both encoders together, and the logs show the fenced gateway taking
over 9 s later. The inferred cause is that it held media that arrived after the end of the published media, which `end` waits for.

The writer's encoder now runs until the fenced gateway's spool is empty. After that, 1 of 177 runs failed at a similar or
higher load. That run was not diagnosed.

## `origin_that_acknowledges_without_storing_is_reported`

It paused two origins after the first acknowledgement in segment 6, from which its proxy fakes them. On a slow machine the history
extends that far, and its batches go to the real origins, so the publisher blocked. A first guess, that one track trailed, was wrong:
waiting for every track still failed 4 times. The test now waits for a live part, and passed 13 of 13 runs at that load.

## Not changed

- `each_defect_of_an_edge_is_reported` failed 8 times with 34 clusters on 8 cores. In 3 runs the starved edge refused the fleet's
  first requests. In 5, D4 was not reported for delayed parts, which was not diagnosed. It did not fail at lighter loads.
- The `shield-overload*` scenarios started rewinds late only in void runs. The test runner now reserves 8 threads for each.
- Beside an expected failure, the scenario tests cannot use a predicate's status, because the report has no verdict for each violation.
  They excuse a missed time limit by its text, which includes every refusal, until 2.5 s after a `host-stall`. That is looser than the
  checker, which asks whether a pause of every node explains the violation. It applies only to `shield-overload*`.
