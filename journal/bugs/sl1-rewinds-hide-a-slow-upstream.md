# SL1: rewinds hid an upstream that was too slow for live parts (fixed at edges)

**Found by:** A model tester's record had one stale edge beside a rate-limited shield, and did not repeat it. Reading the rule for progress gave the trigger.

**How it showed:** A shield sent at 90% of the stream's rate while viewers rewound. Live parts were 2 s late and reloads got 503, beside a healthy shield.
In virtual time they were up to 6.6 s late.

**Cause:** A fetch is not hedged while its connection keeps up. All bytes that the node receives count for that, since its own link may be full. Rewinds could make up
the difference for ever.

**Fix:** At an edge, rewinds count only for one and a half part targets, at least 500 ms, and two round trips. By then their pause has freed the edge's own link.

The case depends on whether an early hedge happens by chance. Without the fix, its latest part took 0.2 to 6.3 s, and two of seven runs failed. With it, that was 0.2 to 1.1 s, and none of seven.

**Wrong guesses:** Not counting the live bytes of other upstreams either made an edge on a full link hedge without end after a pause. At 80% of the rate and with
fewer rewinds, the real edge left its shield in time without the fix.

**Cost:** An edge whose own link stays full in spite of the pause now hedges. `rewinds-on-full-edge-link` passed four of five runs with the fix and four of four without it,
on a busy machine. In the failed run, 10% of the viewers stalled.

**What remains:** A shield still counts rewinds. The same rule passed the virtual-time test there, but a wrong guess repeats origin fetches, as in
[BD1](bd1-second-origin-on-a-full-link.md), and it was not tried on a real shield with a full link.

**Test:** `rewinds_do_not_hide_a_shield_that_is_too_slow_for_live_parts`, the case SL1, and the ignored `rewinds_do_not_hide_an_origin_that_is_too_slow_for_live_parts`.
