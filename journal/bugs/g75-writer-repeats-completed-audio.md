# G75: a writer repeated audio with which the standby had completed its segment

**Found by** a model reviewer of the fix of G3.

**Symptom.** One encoder fed two gateways with requests shorter than a segment, and the writer missed some. Up to 1.3 s of audio was
published twice, and at times the next video segment became a gap.

**Cause.** Audio can resume inside a segment. The writer began its next period with that audio as soon as the standby had closed the segment.

**Fix.** A writer whose segment another gateway has extended waits as long as before a hole, so that the standby takes over. It then discards
its covered audio as any standby does. The wait before the completion now counts from the arrival of the last track.

**Open.** A model tester ran the unchanged script beside two other clusters on six cores. It failed in 3 of 5 runs, with 7 of 120 streams, and in
none of 3 on idle cores. Link delays and pauses did not trigger it. In the two streams whose logs were read, both gateways began a period
within 0.3 s. The fix relies on timeouts, but the cause is not established. So the case is marked open, and usually passes.

**Cost.** If that standby fails before its takeover, the stream pauses for 3.7 s, and the audio is repeated.

**Tests.** `redundancy::writer_leaves_the_next_period_to_the_standby_that_has_completed_its_segment` failed before. `tests/cases/run G75`
failed in 6 of 24 streams before, and passed with all 24.

## With sources

Three seeds of the simulation without run names still published media twice, all with one encoder on two gateways.

| Seed | Cause | Fix |
|---|---|---|
| 50279 | The two sources of an audio-only run never had a part that ended with the same sample, so nothing showed them to be copies. | Runs that began within 0.1 s with one section, and differ in no sample, count as copies for what has been published. |
| 708321 | A wrong clock made one copy seem to trail, like a second encoder with the same test pattern. | That exception holds only if skipping the published media would delay the switch by over a segment. |
| 502743 | A continuation did not look at what a third source had published. | It does, and so does a track that resumes. |

The test is `copies_of_a_run_on_two_gateways_repeat_nothing`. Seed 502743 now fails in another way: the gateway takes a request that
is repeated 6 s late for a new run, whose one second is published out of order. That belongs to G4. Dropping the exception for test
patterns altogether was rejected, since such a standby would stop the stream for as long as it trails.
