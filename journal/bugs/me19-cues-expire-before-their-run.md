# ME19 and KB2: cues expired before their run was selected

A model tester of subtitles found it after a long outage and after a jump of the gateway's clock. Another uploaded segments 310 s before
their run. The cues of a run that was not published were kept for 5 minutes from their arrival, which the gateway measured on its wall
clock.

A feed lives as long as its run has a source, or for a day before the first. A standby's cues are dropped only once the stream has passed
their media by 5 minutes. The gateway measures on the boot clock. See `segments_wait_for_a_run_that_starts_much_later`,
`standby_forgets_the_cues_that_the_stream_has_long_passed` and `jump_of_the_wall_clock_counts_only_after_a_reboot`.
