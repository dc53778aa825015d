# TS4: a publisher moved to a leader behind a slow path and stayed

A model tester found it after uploads began to move to a near leader. With only the publisher's link to the leader limited to 100 or 400 kB/s,
under a ladder of 440 kB/s, parts were acknowledged 2.5 to 19 s late. The fault was older than the move: a slow link to the first origin did the same.

Since [IN11](in11-hedges-fill-the-uplink.md), a hedge waits for the pending bodies at the measured rate. That rate came only from the slow origin's replies, and was
taken for the uplink's. So no hedge started, and no other origin could overtake.

## Options

| Option | Verdict |
|---|---|
| A rate for each origin | Rejected by reasoning. An origin that gets no uploads has no rate, or an old one. Trusting that brings back IN11, and ignoring it fixes nothing. |
| No move to the leader | Rejected. It leaves the fault at the first origin. |
| Trial hedges with a budget | Chosen. |

One request at a time is hedged without waiting for its transfer. If the trial wins, its origin becomes the preferred one, and the next trial may start at once.
If it loses, the next one waits until 16 times its size has been delivered.

## Result

The case is `publisher_moves_to_leader_behind_slow_link.py`, with a dev build on a busy machine.

| Limited link | Latest acknowledgement in each run |
|---|---|
| To the leader, 100 kB/s | 195 and 585 ms |
| To the leader, 400 kB/s | 160 and 180 ms |
| To the first origin, 100 kB/s | 236 ms |

`leader_behind_a_slow_path_is_left_also_if_a_second_path_is_slow` models the links in virtual time. Without trials, a request takes 12 s.

## Cost

Trials that lose add up to a sixteenth to the bytes on a slow uplink, plus one body, which is large after an outage. IN11's case passes. Its harder variant, with 4.5 Mbit/s and a pause of 10 s,
sent 2 MB more and had no backlog after 40 s instead of 25 s (one run each).

## Two slow paths

A trial goes to the next origin in turn, so the third seemed out of reach. In the model it is reached nevertheless, probably because a trial at an idle slow path overtakes
a congested one. The model and the case (`fast=origin-3`) now cover two slow paths.

If both followers also pause for 3 s, a request of the model still takes 225 ms after 90 s, where the test allows 120. Two changes were tried and dropped. Sending each trial to the
origin whose last lost one is the oldest gave 21 s in another such variant. Repaying only after both origins have lost kept a backlog on a saturated uplink from draining in time.
