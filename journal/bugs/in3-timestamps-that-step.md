# IN3, IN5, IN15, LE8, LE13 and KB26: timestamps that step

Model testers of the gateway found these with scripted encoders. Each request got 200.

| Bug | Input | Result | Cause |
|---|---|---|---|
| IN3 | One track goes back, by 30 s or by 22 ms | Gaps in that track for good, or seconds lost in all | The track alone opened a new source, which stood by. |
| IN3 | A 32-bit time has wrapped, and the gateway restarts | The same | The expected time was only in memory. |
| LE8 | One track jumps forward | Gaps, and a replay after the run | Nothing compared it with the other tracks. |
| IN5 | A looped clip | A frozen stream | A repetition was never a step. |
| LE13 | Two steps in one pause of the gateway | A second is not published | A track knew only one earlier generation, and requests arrive in any order. |
| IN15 | A stall just before a step | A segment is skipped | The origins ordered the generations by their arrivals. |
| KB26 | A step back without a rising number | 2.5 s only recorded, then 409 | It looks like late media. |

## The rule

`position.rs` decides whether a fragment is a step, and `generations.rs` what follows. A small step back is an overlap. At a larger step the
track waits. It is shifted if another track passes its end, and otherwise the run begins a period, which each other track joins in sync.
A step whose predecessor is missing waits until the timeout, so a backlog is decided in its own order. Each append states its generation,
and the planner orders the sources of one run by that.

Two designs without a wait were rejected. Shifting every step would move epoch times and detach the subtitles. Opening a source at once and
shifting the other tracks into it costs a discontinuity and seconds of gaps.

A shift is exactly contiguous unless the arrivals show a dropout of over 0.5 s, so two gateways normally derive the same one.

## Wrong guesses

- The next `mfhd` number seemed to prove a small overlap. In 2 of 4,000 seeds, a second encoder with the same run name had it. The segment number must now rise too.
- A position from before a restart can be older than the spool, so a late request had a higher number (seed 2002918).
- The request after a waiting forward jump looked like one after a loss, and overtook it.
- The first fragment that a track has need not be its earliest, and can follow a step. It now waits for the rest of its burst, and a late request goes to the span with the nearer time.
- Arrival times seemed good enough to align a track with a new period. After a stall they are not, so a track whose own times fit the period keeps them.

A gateway that has missed everything before a step, or has lost its disk during it, still puts both sides into one source. The earlier side is then published
after the later one (seeds 2000007559 and 2000014979).

## Tests and cost

The tests are in `scripted/media_path/steps.rs`. Three older ones changed. One stepped back by 0.33 s to get a new source, and now steps by 2.33 s.
One expected a 409 for a step of 890 s, and now steps by 50 s. `track_that_keeps_its_timestamps_follows_one_that_steps_back` expected a track
to change its source in the middle of a segment, and `track_that_returns_from_a_dropout_with_other_timestamps_is_in_sync` replaces it.

A track that steps alone is late once: by about 1 s after a step back, and by 3.5 s after a jump forward. KB26 remains for a step to at most
60 s before the run's first sample, where late media and a reused name send the same requests.
