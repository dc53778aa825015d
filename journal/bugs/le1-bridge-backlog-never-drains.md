# LE1: after an outage the bridge repeated one batch for ever

**Found by** a model tester who followed the leads of other testers.

**Symptom.** With 0.75 Mbit/s on a link of 1.5 Mbit/s, no video followed an outage of 15 s, while the audio continued.

**Cause.** A batch of 1 MiB had 5 s in total. The tracks also drained independently, so the small audio backlog overtook the
video, which the origins then replaced with gaps.

**Fix.** No request reaches over 3 s beyond the oldest unconfirmed fragment of any track. What is in flight therefore takes about
3 s on any link that is faster than the stream. For bursts, the timeout doubles after each expiry up to 80 s, and is otherwise
twice the previous request's duration. A timeout on the progress of the body was rejected: it sees only the kernel's send buffer.

**Test.** `backlog::tests::tracks_of_a_backlog_leave_in_step`,
`gateway::tests::slow_request_is_repeated_once_and_later_ones_get_their_time`

**Cost.** A track whose request hangs holds the others back after 3 s. With two hung gateways, the second is left after 10 s
instead of 5.
