# O31: `recover` discarded the parts of an intact origin that was only cut off

**Found by** a model tester of the operator's tools. 11 or 12 acknowledged parts were lost with one lost disk, even
after the command had reported a failure.

**Cause.** The command forced every waiting origin, and that permission never expired.

**Fix.** The command refuses while all three answer it and one lacks a report. The permission expires after about 2 s.

**Cost.** To leave out an origin that runs, the operator must stop it.

**Test.** `recovery_does_not_discard_an_origin_that_runs` and `forced_recovery_that_finds_no_peer_expires`.
