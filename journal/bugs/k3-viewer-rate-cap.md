# K3: any rate cap on viewers excused the edge

Found by a model audit of the checker.

**Symptom.** With a cap of 100 Gbit/s, refused parts passed P3a.

**Cause.** A capped edge counted as unreachable.

**Fix.** As on other links, a cap is an excuse only below the rate of the ladder.

**Cost.** An edge on a full link is now held to P3a and P3b.

**Tests.** `tests/cases/run K3`, `rate_cap_on_viewers_is_an_excuse_only_below_the_rate_of_the_ladder`.
