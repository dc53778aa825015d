# G67: a restarted encoder that sent a burst was taken for its predecessor

**Found by** a model tester of the gateway. Release 0.1.0 did not have it.

**Symptom.** When the burst reached the previous run's last timestamp, its segments were appended to that run with the old section, or got
409 `other_encoder`. ffmpeg sends such a burst after it has probed a live source.

**Cause.** The attribution assumed that no run is faster than real time.

| Moment | Error | Fix |
|---|---|---|
| The first fragment still waits for the old run's silence | A later request continued the old run exactly. | If it follows waiting requests that have gained 0.5 s on real time, it waits for half a target duration. It belongs to the new run if the burst goes on after it (`burst.rs`). After a pause of the gateway, this does not apply. |
| The new run is published | Its next fragment was too early for its clock, and fitted the old run. | A run tracks its recent gain. During a burst, an exact continuation is never too early. |
| The same | Each such request waited for a competitor, so a queue grew until it timed out. | During a burst, that wait counts from the request's arrival. |

**Failed attempts.**

- Accepting any later fragment during a burst took a retry of the old run for the new one's
  (`property::late_request_of_the_previous_run_does_not_join_a_burst`).
- Giving the new run every request after its burst let a second encoder displace a healthy one, as a model reviewer showed
  (`requests::second_encoder_that_starts_with_a_burst_does_not_displace_the_first`).
- A second encoder that kept running overtook the waiting request with its own. The rule now ends once the current run has sent newer media, or
  two requests continue it (`requests::second_encoder_that_continues_after_its_burst_does_not_replace_segments`).
- The wait first shortened the measured interval of an encoder with whole segments, which then seemed silent. That interval no longer shrinks while a section is pending.

**Open.** The burst needs two requests before the old run's end, and one after the request that continues it. Otherwise that request looks like the next one of a
running encoder beside a second one. A model reviewer got the old section in 4 of 24 such streams with a scripted encoder, and in none of 7 with ffmpeg.
The second failed attempt decided these for the new run. `restart_burst_ends_at_previous_run.py` is an expected failure.

**Cost.** During a burst, a delayed request of the old run with the very next timestamps has less time to meet its competitor.

**Tests.** `requests::restarted_encoder_that_sends_a_burst_is_not_taken_for_its_predecessor` failed in 25 of its 40 variants before.
`tests/cases/run G67`.
