# G68: media that was spooled during the upgrade had wrong durations and numbers

**Found by** a model tester of upgrades.

**Symptom.** Segments of 2 s from per-frame fragments were listed as 0.204 s. With video segments of 10 s, a gap was 8 s too long.

**Cause.** Release 0.1.0 stored no definition, and the upgrade starts the gateway while the origins are down. The gateway joined fragments
to its default part target, which exceeded the stream's. It also kept an audio segment open across the start of the video, as if the
video's first segment were that one.

**Fix.** With a section of version 1, it joins nothing until an origin has answered. Audio waits for the end of the video's first segment only
from that segment on.

**Limit.** A gateway that has lost its disk, or restarts again before the origins return, still joins to the default.

**Cost.** None.

**Tests.** `requests::fragments_of_a_stream_of_version_1_are_joined_only_once_its_definition_is_known` and
`grid::audio_ends_its_segment_where_a_later_video_begins_before_the_durations_are_known` failed before. `tests/cases/run G68`.
