# G22: `publish` exited when a track trailed

**Found by** a model tester of the gateway and the publisher. A slow uplink delayed one track by over 6 s, and all
tracks went off the air.

**Cause.** The origins padded the track, and `publish` took `position_passed` as fatal.

**Fix.** The track skips to its next free segment and logs that. It still exits if another encoder's discontinuity has
caused the conflict.

**Cost.** The skipped segments stay declared gaps.

**Test.** `padded_track_continues_after_its_gaps`.
