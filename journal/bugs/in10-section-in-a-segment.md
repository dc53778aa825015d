# IN10: each segment with its own section became a track

A model tester of the gateway found it by following the manual's way to change the resolution. `hd/5.m4s` and `hd/6.m4s` became the
tracks `hd-5` and `hd-6`, because a path with a section kept its digits.

The digits are now a segment number if media follows the section, and the file is called a chunk or a segment, is only a number with the extension `m4s`,
or lies beside the separate section of a known track. The simpler rule, "the name without digits is a known track", would merge the long requests `audio.mp4` and `audio2.mp4`.

The first fix took any numbered `m4s` file for a segment. A model tester showed that this merged the sections `rep_0.m4s` and `rep_1.m4s`, and the long
requests `video_360.m4s` and `video_180.m4s` (RW1).

The tests are `segment_that_starts_with_a_section_belongs_to_its_track`, `segments_that_start_with_a_section_continue_their_track` and
`numbered_sections_without_media_are_tracks`. A long request to a name such as `video/720.m4s` now gives the track `video`.
