# G1: a hole in all tracks stopped the stream for good

Found by a model tester of the gateway.

**Symptom.** Audio was lost, then video, and both returned. Nothing was published again, even after restarts of the
encoder and the gateway, while requests got 200 and `status --check` passed. A hole in the spool and `recover` did
the same.

**Cause.** On `position_ahead` the forwarder waited for the origins to pad the track. They pad only while another
track commits, and no track could.

**Fix.** The forwarder derives each track's position from the stream's status. It asks for gaps itself where another
track has the segments. When the period can take no spooled part, it begins another. A monitor reports a spool that
does not advance, and a silent track (M5), through `status`.

The forwarder now performs no I/O, so a simulation runs it against the real sequencer with two gateways and ten
kinds of fault. The first run of 2,000 seeds failed 34. They showed the takeover race and the limits that
g3-standby-discards-spool.md describes.

**Cost.** One more status request after each discontinuity. The gateway needs origins that have the `gaps` request.

**Tests.** `simulation::tests::tracks_that_are_lost_one_after_another_resume_in_a_new_period`,
`simulation::tests::stream_continues_after_a_recovery_that_loses_parts`,
`simulation::tests::silent_track_and_stalled_spool_are_reported`,
`simulation::tests::confirmed_media_is_published_once_and_in_order_under_random_faults`.

A wrong guess: that a reported problem fails `status --check`. A run of the real command showed exit status 0, so the
status now has `is_degraded` (`gateway_faults::status_check_fails_while_a_track_is_silent`). Other encoder errors do not
fail the check, because a client without a token can cause them.
