# IN10: each segment with its own section became a track

A model tester of the gateway found it by following the manual's way to change the resolution. `hd/5.m4s` and `hd/6.m4s` became the
tracks `hd-5` and `hd-6`, because a path with a section kept its digits.

The digits are now a segment number if the file is called a chunk or a segment, has the extension `m4s`, or lies beside the separate
section of a known track. The simpler rule, "the name without digits is a known track", would merge the long requests `audio.mp4` and `audio2.mp4`.

The tests are `segment_that_starts_with_a_section_belongs_to_its_track` and `segments_that_start_with_a_section_continue_their_track`.
A long request to a name such as `video_720.m4s` now gives the track `video`.
