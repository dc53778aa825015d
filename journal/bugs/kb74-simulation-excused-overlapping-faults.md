# KB74: the relay's simulation excused all lateness under overlapping faults (partly fixed)

**Found by:** A model that listed the documented limits.

**How it showed:** With two or more faults, no delay failed a schedule until the last fault had ended.

**Fix of the checker:** Lateness is excused only while no chain of one or two shields has joined the edge to an origin for the last second. A late part or
confirmation is judged over all of its delay, not only at its end. 66 of the 1,500 schedules with five faults then failed.

| Cause | Change |
|---|---|
| An edge that uses a remote shield also asks one of its region. If that one sent corrupt bytes, it was never blamed, and spoiled every retry until its fault ended. | A shield that may have supplied a corrupt part gets no such fetch for 3 s. |
| A part with bytes from two upstreams counted against the last one, which was often the good one. | Only a sole supplier is ranked down. |
| A corrupt prefetch was repeated only at the next sweep, up to 250 ms later. | The first retry starts at once. |
| An election beside other faults | It is excused, as in the promise. One election alone still is not. |

**The other 46:** Each was reduced to the fewest faults that still fail, which left two or three in most. Nearly all had slow or corrupt media, which no probe shows.

| Cause | Change |
|---|---|
| A hedge to another region waited 120 ms and three round trips, for slow start. At 160 ms that was 600 of the 670 ms. | It waits one round trip, or two before an edge leaves its region. |
| A shield that had asked a peer waited 2.2 s for a second origin, although the peers waited for the same slow one. | It waits 550 ms for a live part, as a lone shield does. |
| Each hedge to a further peer postponed that second origin, and the next check. | Neither depends on the hedges. |
| Only the first corrupt part from an upstream was retried at once, so the other tracks waited for the sweep. | Each track has three prompt retries. |

On 3,000 seeds that were not used for debugging (112,000 to 113,600, and 800 with viewers and 600 with further streams), 31 schedules fail, against 83.
A part is over 1.2 s late in 2, against 12.

**Wrong guesses:** With one round trip before an edge leaves its region, 25 instead of 29 of 3,100 schedules failed. That was not worth moving all edges of a slow
region 160 ms sooner. Asking a second origin without the spacing of hedges also when the first is silent broke `slow_start_of_new_connections_causes_no_second_origin_fetch`.

With the earlier hedge, an edge would cancel and repeat its local fetch more often, behind the cancelled bytes. That fetch now continues beside the remote one.
The counts above precede this change, which made 18 of the 1,500 blocking schedules late.

**Cost:** An origin that answers probes but withholds a live part for 550 ms causes a second origin fetch. A live part that is 280 to 600 ms late causes a fetch between regions.

**What remains:**

- Slow or corrupt media is found only by fetching. Two or three such trials in a row, on paths of 160 ms, exceed the limit (29 of the 31). A corrupt prefix is noticed only at the
  end of its part, so it also wastes the fetches that resume it. Asking every upstream at once would avoid the trials, but multiplies the traffic of an overloaded region.
- An edge that starts while all shields of its region are silent needs about six round trips to another region, which exceeds the 1 s that a start is given (2 of the 31).

The blocking tests run a late schedule again with an excuse only for the time of slow or corrupt media. They allow 2% of such schedules, with no part later than 1.2 s.

**Test:** `overlaps.rs`, `corrupt_shield_does_not_spoil_the_fetches_from_other_shields`, and the ignored `known_failures_with_overlapping_faults_pass`.
