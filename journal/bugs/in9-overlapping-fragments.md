# IN9, IN12 and IN1: a sample inside the declared end of its predecessor

A model tester of the gateway found all three, with scripted encoders and no fault.

| Bug | Input | Result |
|---|---|---|
| IN9 | A fragment ends no later than the declared end of the previous one in its request. | 200 for everything and nothing recorded, or 409 `run_reused` for the rest of the run |
| IN12 | A fragment's first sample lasts under 1 µs. | 200 for everything, and only queries to the origins |
| IN1 | A request starts inside the declared end of the previous request. | Its key frame got 200 and was discarded. Without a run name, 412 and 409. |

## Cause

The duration of a last sample is an estimate, but the uploader judged by the end of a stored range whether a sample was stored.
The reader also gave up silently when a fragment had no room to be delayed, and could make a sample of 0 µs itself.

## Fix

- A sample is stored only if its range has a last sample at or after it. The fingerprints of a status show that.
- The reader carries a delay into the following fragments if their order needs it, and gives each sample at least 1 µs. It leaves a repeated fragment alone.
- The described end of a part always exceeds that of its predecessor, and never passes the next stored range. So the origins accept it.
- Without a run name, a request with the next `mfhd` number continues its sender if it starts within that sender's last sample.

The first idea was to give the reader the track's end across requests. A retried request would then be rewritten differently from
its first copy, and be taken for a second encoder's. An overlap between requests therefore changes no byte, unless their samples are out of order.
Carrying every delay was wrong too: it pushed a request's last sample onto the first of the next request (seed 2000012132).

The tests are in `scripted/media_path/confirmation.rs` of the gateway's simulation, and
`delay_is_carried_into_the_next_fragment_only_if_the_order_needs_it`. The fix costs one comparison for each sample.
