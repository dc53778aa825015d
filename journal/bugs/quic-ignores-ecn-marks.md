# QUIC ignored ECN marks

**Found by** a model tester who read quinn's source. It was not reproduced on a link.

**Cause.** quinn reports a mark as a congestion event without lost bytes, and the controller counted only bytes. So a full queue that marks instead of dropping never lowered the rate.

**Fix.** The bytes of the acknowledgement that reported the mark count as lost. As with losses, the rate falls once they exceed 15% of a round.

**Test.** `only_frequent_ecn_marks_lower_the_rate`.
