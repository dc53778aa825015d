# M2: each fragment was one part

Found by a model auditor of real encoders.

**Symptom.** Four dropped frames cost 116 more. An extra key frame left the next segment without one. Per-frame
fragments gave a hold-back of 0.1 s, and parts broke the 85% rule.

**Cause.** The gateway could neither cut nor join fragments.

**Fix.** Parts are formed from samples: short fragments are joined, and long ones are cut. An extra key frame starts a
segment if another interval would not fit and all renditions have it. A request's end always finishes its part, because
a reply must not confirm samples that are only in memory.

**Cost.** A cut fragment gets a new `moof` without sample groups. A part next to a frame that is too long to fit can
still be under 85% of the target: no cut between samples meets both limits, so a fix would have to misstate a duration.
Joining the long frame to the short part, and declaring the excess in later parts, was considered and not built. At 5 frames a second,
every part would exceed a target of 0.342 s, and the gateway starts a period whenever that excess reaches 1 s.

**Tests.** `grid::fragment_with_dropped_frames_is_cut_to_the_part_target`, `grid::fragments_of_one_frame_are_joined`,
`grid::extra_key_frame_of_all_renditions_starts_a_segment`.
