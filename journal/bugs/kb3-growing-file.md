# KB3: late cues of a growing file were dropped

A model tester showed this documented limit with a captioner that uploads its whole file every 2 s. An upload that spanned over 30 s counted
as a prepared file, whose cues were never moved.

A file keeps its times only while it reaches over 30 s ahead. Even then, its late cues are displayed if they fit before its next one. See
`new_cues_of_a_growing_file_are_displayed_late` and `late_cue_beside_a_scheduled_one_is_displayed`.

Judging by the span of the new and due cues, as suggested, would put a programme's whole file out of sync if it is uploaded 20 s after the
start.
