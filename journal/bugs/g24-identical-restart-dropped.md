# G24: a restart on identical content was dropped

Found by a model tester of the gateway.

**Symptom.** The whole second run counted as a repetition.

**Cause.** Any fragment of the first run cleared the record of the resent section, and only the run's very first
fragment could show a restart.

**Fix.** A section stays pending for 5 s, and any fragment that a run could have reached since then can claim it.

A model reviewer broke the first fix four times with ffmpeg's deterministic sources, because equal bytes outweighed
all other evidence: two overlapping encoders, a restart with one rendition fewer, a run whose start was refused, and a
restart after 2 s in which only the audio was equal. Now a refused encoder's clock goes before equal bytes, one other
track's section or restart is enough, and a pending section can be claimed where the previous run ended.

A run of under 2.5 s still counted as repeated, because its requests equal those of a reconnection. A changed
`availabilityStartTime` in the encoder's MPD now shows the restart.

**Cost.** Without such an MPD, a restart after a single segment with identical bytes in all tracks counts as a repetition.

**Tests.** `gateway_input::changed_start_time_in_the_manifest_shows_an_identical_restart_after_one_segment`,
`requests::restart_with_identical_bytes_begins_one_period`,
`requests::restart_with_identical_bytes_and_fewer_tracks_is_published_whole`,
`requests::track_with_identical_bytes_restarts_with_the_others`,
`requests::run_whose_start_was_refused_does_not_continue_the_previous_run`.

No fix exists for that cost: the requests, their bytes and their times equal those of an encoder that lost its replies and
reconnected, whose segment must be published once. `requests::identical_restart_after_one_segment_without_a_manifest_is_published`
is an expected failure.
