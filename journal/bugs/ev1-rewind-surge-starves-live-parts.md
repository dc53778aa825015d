# EV1: edges flooded shields that could not carry a rewind surge

**Found by:** A model's run of [the whole event](../../docs/cup-final.md).

**How it showed:** In the largest region, 97% of the edges' rewind fetches were refused or reset for 30 s, and live reloads were refused as stale.

**Cause:** An edge limited its rewinds only while *all* of its shields had sent a recent `Retry-After`. The taps show that two of the four shields were too slow
to refuse anything: one got up to 177,000 parts a second, and the edges cancelled nearly all at their timeout. So the limit never began. It also exempted audio, and
ended whenever refusals paused. In each relay, one queue held the work for rewinds, records, probes and live parts.

The case EV1 shows the same pattern with two shields, two edges and 1,500 viewers.

**Fix:**

- Each shield has its own limit, which timeouts and failed probes start as well as refusals. It lasts while it restricts requests. Audio has a second one.
- A refused request is no longer repeated part by part at a limited shield.
- The relay has a second queue for inputs below live priority, of which it handles 128 parts or chunks at a time.

**Wrong guesses and failed attempts:**

| | Result |
|---|---|
| `h2`'s limits on reset streams close the connection. | In the local reproduction, the edge whose log we read lost no connection during the surge. The event's edge logs were not searched for it. |
| The limit ends 750 ms after its last use. | A shield that seemed to have failed got no requests, so its limit ended, and it was flooded at its next answer. |
| The limit may always refuse. | Edges refused rewinds that no shield had shed, in 55 groups of requests. |
| A request waits up to 400 ms for the limit. | Shields refused those that were sent late, even after the overload. The wait is now 100 ms. |

**What remains:** The first second of a surge is not limited, because an edge may refuse a rewind only after a shield has. On a shield with a small quota, that burst
can stop the whole process for 0.3 to 1.1 s, and live viewers then stall once. In the case, 0 to 87% of them never stalled, against 0% before, and 33% of the requested parts arrived, against 6%. The whole event was not run again.

**Cost:** During an overload, a rewind can wait 100 ms at its edge.

**Test:** `edge_sends_few_requests_to_a_shield_that_times_out_and_to_one_that_sheds`, `edge_limits_the_refused_requests_of_a_much_smaller_track_too`,
`edge_refuses_no_rewind_once_the_retry_after_of_its_limited_shields_has_ended`, `live_request_overtakes_the_rewinds_that_wait_for_the_engine`, and the case EV1.
