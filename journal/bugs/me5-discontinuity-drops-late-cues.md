# ME5 and CL6: a discontinuity dropped late cues, and ended displayed ones

A model tester of subtitles sent cues 5 s late across a restart and across a hole. Another found that a long cue ended at a hole. Every
selection of a source reset the schedule, which forgot the published range and the displayed cues.

A source that is selected again keeps its schedule. Dated cues keep theirs across any change, and a cue's age excludes an outage after its
video. See `late_cues_cross_a_hole_of_their_run`, `late_dated_cues_cross_a_restart_once` and `long_cue_continues_after_a_hole_of_its_run`.

A late cue without a date is still lost if its run publishes no further video: parts are immutable, and another run must not show it.
