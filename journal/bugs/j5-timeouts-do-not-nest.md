# J5: an edge gave up while its shield still queued the fetch

**Since redesigned:** the edge has one timeout, and the shield's refusal precedes it. See [rewinds by segment](../rewinds-by-segment.md). The text below describes the earlier design.

**Found by:** A model's scenario runs with a strict checker.

**How it showed:** At the start of an overload, an edge refused rewinds after 0.87 s, before any shield had shed one.
With a temporary checker that excuses a 503 only after a shield's refusal to that edge, one light run of
`shield-overload-three-edges` had 12 violations of P3a.

**Cause:** The edge waits 850 ms from the viewer's request. The shield waited 800 ms from the fetch's arrival, a hedge
restarted that time, and its answer then queued behind the connection's backlog.

**Fix:** Each fetch carries the time that remains. The shield ends its waits before then, and the wait for the
connection earlier by the time that the backlog needs at the rate seen during that wait.

**Failed attempts and rejected options:** A fixed margin was rejected, because it would shed bursts on fast links that
are served in time.

**Cost:** On a saturated connection a shield sheds up to 400 ms earlier. One light run of `shield-overload` shed 26
fetches, against none before. The edge's own queues can still refuse a rewind before any shield does.

**Test:** `overloaded_shield_refuses_before_the_edge_times_out`, and both scenarios with that checker.

## Still open: a shield that is short of CPU

The checker now has that rule. In `shield-overload-cpu`, an edge refused two named rewinds after 865 ms while its shield
had shed nothing: in 1 of 5 light runs, and in a run with `--viewers 35`. A shield that does not run cannot answer within
the remaining time, and the edge must answer within 1 s. Waiting longer would break the same predicate by a late start.

The taps show it at the start of the overload: a fetch with under 850 ms left got its 503 after 960 ms. The shield shortens its waits by the
lateness of its earlier refusals, so the first ones are not shortened.

**Failed attempt:** `experiments/relay-variants/sampled-lateness.patch`, on 72aa65d8, measures the lateness with a timer 350 ms before the
deadline. In `shield-overload-cpu --viewers 35`, an edge still refused first in 3 of 4 runs, against 1 of 2 without it, and the other run broke P3b.
Goodput was 274 to 366 Mbit/s, against 348 and 381. A variant that shortened the waits twice had no such refusal in two runs, against 2 of 2, but all
four were void on two cores. It was not pursued, because it refuses after 250 ms throughout an overload.

**Test:** `tests/cases/run J5`, an expected failure.
