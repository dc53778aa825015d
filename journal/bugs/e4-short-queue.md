# E4: viewers stall behind a short queue (reduced)

**Found by:** A model tester of the edge.

**How it shows:** On a link at 57% with a queue of 12 ms, each publication overflows the queue, and some viewers stall.

**Cause:** A retransmission is often lost again. Linux waits 200, 400 and 800 ms for the first three, and a player has 1 s.

**Fix:** The listeners set `TCP_RTO_MIN_US` to 50 ms. The kernel still adds the round trip, and uses its variation if that is more.

| Option, with 152 viewers at a time | Never stalled in the older and the newer half, % | Dropped packets |
|---|---|---|
| None | 90 and 96; 95 and 93. P3b broke in both. | 30,000 to 31,000 |
| 32 Mbit/s for each socket | 96 and 96 | 20,000 |
| CUBIC instead of BBR | 97 and 100 | 12,000 |
| **50 ms**, seeds 1 to 4 | 100 and 100 twice; 98.9 and 100 twice. No promise broke. | 28,000 to 33,000 |

Two more runs with 50 ms were void, because another experiment used their CPUs.

**Cost:** More needless retransmissions. `audit/slow-links` had 56 spurious timeouts in 2 million segments, against 20 in 1.7 million in a
run of another variant. Receivers that delay an acknowledgement for over 50 ms, and mobile links, could not be tested.

**Still open:** The burst is not paced, because the link's rate is unknown, so about one viewer in 360 still stalls. Linux before 6.15 lacks the option.

**Test:** `retransmissions_outlast_player_buffer.py`. `edge_under_pressure.py short-queue` remains an expected failure.
