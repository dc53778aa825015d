# S1: a leader with slow links was never replaced

**Found by** a model tester of the origins. 6 of 60 parts were acknowledged, and all origins were ready.

**Cause.** Delayed heartbeats still arrive every 20 ms, and the election timeout grows with the round trip.

**Fix.** Each answer to a ping has the sender's round trip to the third origin, if it could lead. A leader resigns when
both its round trips exceed four times that, plus 100 ms and the followers' fsync time. A limit on the timeout would not
help, as no heartbeat is missing. The first version compared 97th percentiles, and on a busy machine kept a capped
leader in 1 of 6 runs. It now compares medians. Those runs also halved ingest with a healthy leader: three clusters
shared one disk, whose fsync took up to 314 ms, and every part was hedged to all origins.

**Not settled.** On three cores with 4 to 11% steal time, the script with a rate cap got 50 to 55 of 60 parts in six runs,
and needs 54. The released build got 28. Without any cap this build got 51, so the load itself is at the limit there: once
an acknowledgement takes 100 ms, the script sends each part to further origins, each of which replicates it again.

Later runs on three shared cores isolated that cause, twice each. The script got 52 and 52 parts; without the cap 46 and
44; and with the cap but a hedge delay of 2 s, 62 and 64. With its data in tmpfs it got 47 once, so the disk is not the limit.
The leader resigns in time, and the remainder is the cost of hedged copies, in the origins and in the script's Python proxy.

**Checksums instead of bytes.** An origin that already has an upload's bytes in memory now sends its peers only the checksums, and the bytes
to a peer that lacks them. In virtual time, a hedged upload then transfers no copy instead of two
(`hedged_upload_sends_its_bytes_only_to_a_peer_that_lacks_them`). It costs a round trip where a peer lacks them. It does not help if the hedge
arrives before the first origin's copy. On two cores that also ran compilers, the script got 31, 30 and 33 parts with it, and 30, 23 and 28
without, in alternation. That is far from 54, so the case stays open. No idle machine was available.

**Cost.** A leader that is over 100 ms from two origins that are close to each other now hands over to one of them.

**Test.** `leader_whose_links_slow_down_gradually_is_replaced` and `leader_keeps_its_term_when_all_links_slow_down`.
