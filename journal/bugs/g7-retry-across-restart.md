# G7: a retry across a gateway restart was published twice or out of order

Found by a model tester of the gateway.

**Symptom.** Fragments were repeated after a discontinuity, or followed their successors.

**Cause.** The segmenter started empty.

**Fix.** Each part records its run, its fragments' hashes and its shift. A track's file holds its last four durable
segments, and the next process replays those and the spool. A retry gets the same positions again, and the origins
compare the bytes. Logging accepted fragments instead would confirm the retry of a fragment that the crash had lost.

**Cost.** One synced write for each segment of each track, outside the path of the media. A reply waits for it for at
most 100 ms.

**Tests.** `requests::retry_across_a_gateway_restart_is_published_once`.

## Across the upgrade

A model tester of upgrades repeated the last segment that 0.1.0 had published, and got it twice. That release stored no parts.
The status now has the checksum of the first part of each track's newest segment. While the period is still that of 0.1.0,
a segment that starts with those bytes only completes the published one (`tests/cases/run G7`). An older segment is not recognized.

## The seeds 14,000 to 22,000

In four of the seven failures, the new process had forgotten the key frame interval, and so did not cut the retry at the same extra
key frame. Each part now stores it (`property::retry_across_a_crash_is_cut_at_the_same_extra_key_frame` failed before).

In seed 18286, audio was resumed inside parts that were acknowledged after the last checkpoint. It looked like media after a hole, and
got a new period. Such a fragment now gets 409 `late` if it is older than the process and lies in the segment after the checkpoint
(`property::audio_that_is_resumed_inside_its_published_parts_is_not_repeated` failed before).

**Open.** That attempt did not fix seeds 18064 and 21480. There the retry continues the checkpoint, but its fragments of one frame are joined
into other parts than the acknowledged ones. Only a synced write before each upload would record those, and would add a disk's latency to every part.
`property::long_request_that_is_resumed_across_a_crash_repeats_nothing` is an expected failure.
