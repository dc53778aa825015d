# S10: large proposals were repeated until they filled the links

**Found by** a model tester of the origins. 12 initialization sections delayed another stream by 4 s.

**Cause.** Every pending proposal was sent and appended again about every 50 ms, whatever its size.

**Fix.** The interval doubles, and includes the time that all pending bytes need at 16 Mbit/s. A proposal that is in the
current leader's log is not repeated. A new leader still gets all of them at once.

**Cost.** A proposal that a broken connection has lost waits longer beside large ones.

**Test.** `large_proposals_are_not_repeated_while_they_can_be_in_transit` and
`proposal_that_awaits_its_commit_is_not_appended_again`.
