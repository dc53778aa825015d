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
