# LE9: the standby skipped up to the end of a gateway's outage

**Found by** a model tester who followed the leads of other testers.

**Symptom.** The active sender ended at 14 s in an outage from 10 to 26 s. The standby continued at 26 s.

**Cause.** The origins continue a standby with the first key frame that they date after the published media's arrival. Both
backlogs arrived together, and a burst is dated by the earliest arrival among 16 parts, which is up to 5.3 s too early.

**Fix.** The standby's media from the active run's end on waits until that run is confirmed, and then for as long as that run's
last fragment had waited, up to 6 s. Order alone would not do, because of the dating. A header with each fragment's age would be
exact, but backdated arrivals would break the gateway's watermarks, and older gateways would ignore it.

**Test.** `backlog::tests::standby_holds_what_followed_the_end_of_the_active_run`

**Cost.** After this double fault the stream resumes up to 6 s later. Without a backlog the delay is one request's duration.
