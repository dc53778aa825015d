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

## Late requests

| Symptom | Cause | Fix |
|---|---|---|
| A request that was delayed for as long as its run lasted got the next run's section. | It continued the current run exactly, and came first. | A fragment that also fits the missing media of a replaced run with another section waits until the current run's request is overdue. If two arrive, both get 409. |
| Seeds 11069, 11766, 12961 | Any request after a changed section counted as proof that the old encoder had sent that section. | Only media that is newer than the section counts. |
| Seeds 9415, 9533 | A run without a section was recognized only by its later fragments, not by one in its holes. | Those count too. |

**Cost.** After a restart with a changed section, the segments at the old run's final timestamps are up to
`reorder_timeout_ms` late.

In seed 11542, a run's first request was 12 s late and claimed the next run's section. If the current run lacks its start and is under 30 s old,
such a request now waits for one segment, and both get 409 if the new run's own arrives
(`property::delayed_first_request_of_a_run_does_not_claim_the_next_section`).

**Open.** The other failures among the seeds 10,000 to 22,000 are 10747 and 14693, and three in which a retry across a crash is cut
differently (G7). That attempt changed neither. In seed 14693, a run began while the gateway was down, and its last requests arrive with the next run's section.
Accepting a section that follows a run's first fragments is needed for an encoder whose own section is late, and the requests are the same. In seed 10747, the backlog of
a run that began while the gateway was down arrives out of order, and the track keeps getting 412. Accepting that
fragment would also accept an old repetition of the previous run.

**Tests.** `requests::late_request_that_meets_the_same_timestamps_of_the_next_run_does_not_get_its_section`,
`property::late_request_does_not_show_that_its_encoder_outlived_a_changed_section`,
`property::late_request_of_a_run_without_a_section_gets_no_other_section`.

## Sections of version 1

A model tester of upgrades showed that the first segment after an upgrade claimed a section that 0.1.0 had stored, whatever
its run. That file names no run, but its modification time is that of the upload. A fragment whose timestamp is nearer to 0
than to the file's age, and over two segments late, now gets 412. A new run that has lasted longer than the time from that
upload to its own start still gets the old section.

**Test.** `requests::section_of_version_1_is_given_only_to_a_run_as_old_as_its_file`.
