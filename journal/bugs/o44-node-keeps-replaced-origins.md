# O44: `status --check` passed while a gateway published to replaced origins

**Found by** a model tester of the operator's tools. Two origins were cut off and replaced, and `recover` ran. Both old
processes resumed, formed a quorum, and acknowledged the media of a gateway that had missed the new configuration.

**Cause.** `status` compared the nodes' tokens, but not their origins. The document also claimed that a replaced process
never has a vote. Two that reach only each other cannot learn that they were replaced.

**Fix.** Each node reports the origins' admin addresses, and a difference fails the check. The document has the limit.

**Cost.** The check fails between `replace-origin` and the end of the distribution.

**Test.** `node_that_missed_the_replacement_of_an_origin_fails_the_check`.
