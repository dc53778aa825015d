# G4: media was published with another run's initialization section

Found by a model tester of the gateway.

**Symptom.** Segments did not decode after an encoder restart that the gateway had missed or could not store, or when a
new section overtook an old segment.

**Cause.** A track had one section, which any upload replaced and any fragment used.

**Fix.** A section belongs to an encoder run, and has no effect until a fragment claims it. After a gateway restart, a
fragment continues the stored run only if its bytes, timestamps, number and arrival time fit that run; otherwise it gets
412. A stored section that cannot be replaced is removed.

The first version refused any track that had been silent for longer than its run had lasted, which
`spool_and_init_sections_survive_a_crash_without_quorum` caught. The file's modification time now records until when the
gateway was listening.

A model reviewer then showed that an encoder which stalls while the gateway is down looks like such a new run. Its
backlog now counts as the stored run's if a waiting request is on time for that run
(`requests::encoder_that_stalled_while_the_gateway_was_down_continues_with_its_backlog`). An encoder with one
connection cannot show that, so an unchanged `availabilityStartTime` in its MPD counts too. Without either, it gets 412
until it has caught up.

**Cost.** A changed section in its own request delays the next segment by at least 2.5 s. docs/encoders.md lists the
cases in which the requests hold no evidence.

**Tests.** `requests::segment_that_the_next_section_overtakes_keeps_its_own`,
`requests::run_that_started_while_the_gateway_was_down_does_not_get_the_stored_section`.
