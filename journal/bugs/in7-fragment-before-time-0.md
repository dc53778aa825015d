# IN7: a first fragment before time 0 ended its request

A model tester of the gateway found it with ffmpeg's `-frag_type every_frame`. The AAC priming frame is then a fragment of its own,
wholly before time 0. It got 400, and each run lacked its first 2 s of audio.

The reader had no room to delay the fragment, and any invalid fragment ended a request that had had no valid one.

Such a fragment is now delayed to time 0, like any other overlap. Dropping it, as the find suggested, would lose the key frame of a
video with reordered frames. An unreadable fragment ends its request only if its cause is a setting of the muxer, such as absolute offsets.

The tests are `fragments_before_time_0_are_published` and `unusable_first_fragment_costs_only_itself`. The reader's test that
expected the refusal of a priming frame now expects it only for a fragment that is over 1 s early.
