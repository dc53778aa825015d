# G48: a standby repeated media after an encoder's pause

**Found by** a model tester of the fix of G3, which caused it.

**Symptom.** An encoder paused for 6 s, and a standby started later. At its takeover, viewers got the last 6 s twice.

**Cause.** `record_advance` in `standby.rs` took a steady delay between synchronized clocks for a backlog. Here only
the writer's dates were late. The stream's status cannot distinguish the two.

**Fix.** The writer reports for how long it held the newest published media (`publish_delay_ms`). The standby subtracts
that from the steady delay, and takes the rest for a date offset. It also subtracts the delay of its own input: if it
saw the pause, its capture times are as late as the dates.

**Rejected without a run.** Counting the delay only while the writer has pending parts. A pause and a trailing track
can coincide, and a healthy writer has parts in flight.

**Cost.** One optional field in a gateway's status.

**One encoder.** If both gateways get the same bytes, the standby now finds the newest published part by its checksum,
and needs no measurement (`redundancy::standby_with_the_same_bytes_repeats_nothing_after_an_encoder_pause` failed before).

**Open with two encoders.** A writer whose dates are 6 s late and one with a backlog of 6 s leave the same status. The
first needs the standby to skip 6 s, and the second to publish them. Without the writer's report, the standby publishes.
`redundancy::takeover_just_after_the_start_of_a_standby_repeats_nothing_of_a_paused_encoder` is an expected failure. From the code:

- The repetition remains if the takeover precedes the measurement, if the standby cannot poll the other gateways, or if
  the pause is under 1 s. The offset is measured once in each period of the writer.
- A delay of all tracks before they reach the writer looks like a pause. If it is steady during the measurement, a
  takeover skips that much media.

**Tests.** `simulation::tests::standby_that_starts_after_an_encoder_pause_publishes_each_segment_once` failed before.
`tests/cases/run G48`.
