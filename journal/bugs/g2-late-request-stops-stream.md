# G2: one late request or one track's jump stopped all tracks

Found by a model tester of the gateway.

**Symptom.** After a late request of the previous run, or a forward jump in one track, all later media got 200 and was
dropped.

**Cause.** The fragment raised the session's highest segment and began a period there. `resume_track` dropped every
fragment before that period.

**Fix.** A track remembers its replaced runs, and a fragment that fits one of them gets 409. A jump that the clock does
not explain waits for the other tracks. It begins a session only if all of them break, and is otherwise shifted to their
time.

**Cost.** The jumping track is delayed once by 2.5 s.

**Tests.** `requests::late_request_of_the_previous_run_is_refused_and_harms_no_other`,
`breaks::jump_in_one_track_does_not_move_the_others`.
