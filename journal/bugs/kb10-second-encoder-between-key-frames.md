# KB10: a second encoder with the same run name continued between key frames

It was a documented limit, and a model tester showed it on real processes: one segment had three parts of each encoder.

The only sign of the second encoder is its initialization section, which equals the first. After a section without media, the gateway now
refuses each video request that starts between key frames, until it has had a key frame or a repetition. The flag is stored.

The test is `request_between_key_frames_is_refused_after_a_repeated_section`. An encoder that sends each fragment in its own request, and uploads its
section again between key frames, loses the video up to the next key frame. A second encoder whose section is lost, or is part of its request, still looks like the first.

The first fix also counted a request that was cut after its section. A model tester showed that the bridge's retry was then refused, which ended its run (RW2).
Only a complete request sets the flag now, and a request with its own section ignores it. The test is `request_that_is_cut_after_its_section_can_be_repeated`.
