# G3: a standby discarded media that nobody had published

Found by a model tester of the gateway.

**Symptom.** The active encoder stopped during an outage, or the standby died after its takeover. The other gateway
then discarded 20 s of confirmed media.

**Cause.** Any change of the stream's status counted as covering all time up to that poll.

**Fix.** The status has the date at which the published media ends. The standby discards only segments that start
before it. It converts that date to its own clock with an offset that it measures while the writer publishes at a
steady delay, so the clocks may differ by hours.

The simulation found that the writer can advance between the standby's last poll and its discontinuity, which
repeated a segment. The standby now applies the end date once more after it has the lease.

A run of 20,000 seeds found a wrong guess: slow commits also give a steady delay, which was taken for a clock error
and cost up to three segments. The offset is now measured only while polls are fast, and only from 1 s up.

**Cost.** A standby keeps its spool through an outage.

**Tests.** `simulation::tests::standby_publishes_what_the_active_gateway_did_not_whatever_its_clock_says`,
`simulation::tests::gateway_that_was_cut_off_continues_where_its_dead_replacement_stopped`.

## Media that the writer skipped

Found by the simulation, once its rule was strict: some gateway must publish each confirmed track and index. The
earlier rule excused any part that the other gateway had passed, and so could not detect this.

**Causes.** The timeline only grows at its end, so whatever one gateway skips is lost for both.

| Cause | Seed | Fix |
|---|---|---|
| The writer ran ahead of a trailing track, and the takeover padded that track. | 492 | No track begins a segment before all have published the previous one and have its first part. |
| The writer declared gaps in a track that the standby had. | 669 | That wait pauses the stream, so the standby takes over. After one pause the writer goes on. A standby that has all tracks later sees `in_gap` or the lag, and takes over at a segment boundary. |
| The pause before a hole covered only holes of over one segment, not the stream's start, and both gateways ended it together. | 412 | The writer's name holds the date of its first segment. It takes the lease and then pauses, and a gateway with an earlier date replaces it at once. |
| After an outage, the standby replaced a healthy writer whose request had not timed out yet. | 2940 | It waits 5 s longer, by the origins' clock, unless the takeover skips nothing. |
| A takeover committed after the writer had resumed. | 1357 | The discontinuity is conditional on the stream's end date. |
| A period's first parts arrived late, so its dates seemed to cover the gateway's own next segment. | 10026 | Each acknowledged part corrects the offset. |
| A segment that had only a late track seemed newer than it was, and was repeated. | 11701 | All tracks of a period share one clock offset. |

The last four seeds showed their causes on intermediate versions of this fix.

**Failed attempts.**

- The standby took a track that was one segment behind for a skipped one. Batches of a backlog look the same, so plain
  outages caused takeovers. It now needs two segments or a gap.
- A takeover at a segment that had not arrived yet repeated media in 1 of 3,000 seeds. The old writer's end date now applies until the first upload.
- A pause at every stream's start lost the first segment in 16 more seeds, when the first gateway failed during it. The
  stream's creator now pauses only after an outage.
- A trailing track now delays all tracks steadily, which a standby took for a clock error, and discarded that much. The
  writer's name now says whether its clock agreed with the origins'. If the standby's does too, it corrects only drift
  (`steady_delay_of_the_writer_is_not_taken_for_a_clock_error`).
- Rejected: publishing the interrupted segment again. Viewers would see up to a segment twice.

**Result.** Seeds 0 to 999, of which 507 have two gateways. A seed can show several kinds. The maximum is the total for one track in one seed.

| Confirmed media that nobody publishes | Before: seeds, maximum | After |
|---|---|---|
| The rest of a partly published segment | 245, 4 s | 237, 4.5 s |
| One track of a segment whose other track the other gateway published | 133, 28 s | 31, 20 s |
| Segments of which no track is published | 65, 22 s | 21, 22 s |
| One track of a segment whose other track the same gateway published | 24, 6 s | 7, 6 s |
| Any | 309 | 257 |

**Cost.** While another gateway receives the stream or does not answer, a trailing track delays all tracks, and a lost
track or a hole pauses the stream for 3.7 s with the default settings. A dead track now causes a takeover. A standby that lacks a
track takes over 3.7 s later than one that has all. Gateways poll each other's admin listeners. The log has a new command, `CheckEndDate`.

**Tests.** In `simulation::tests`: `standby_takes_over_before_the_writer_skips_a_track`,
`returning_standby_replaces_a_writer_that_lacks_a_track`, `gateway_with_the_earliest_media_continues_after_a_hole` and
`outage_alone_loses_no_part_of_two_gateways` failed before. `takeover_that_the_writer_overtakes_has_no_effect` tests the new condition.

## The interrupted segment

**One encoder: mostly fixed.** The status has the checksums of the first and last part of each track's newest segment. The standby
retains its last two covered segments. If all tracks end in its own bytes, it appends the rest under the old writer's name, and
then takes over at the boundary (`completion.rs`). Appending each part as it arrives
would shorten the pause, but would race with a writer that resumes and has cut its parts differently.

That costs a BLAKE3 hash of each part, and up to 128 MiB on a standby. With one encoder, 122 of the 507 seeds with two gateways then lost something, against 257 with two encoders.
`redundancy::standby_with_the_same_bytes_completes_the_interrupted_segment` failed before.

A model tester showed that a writer which restarts at once, or loses one request, continues before any takeover is due. The
standby now also closes a segment whose track has stalled for the takeover delay, in one upload that ends with its last part.
`tee_takeover_loses_rest_of_segment.py restart` then passed twice, and `request` lost media in 1 of 6 streams instead of 5: a writer
that lacks only the last part continues within that delay. Both depend on timing, so they are not in the table of cases.
`short_part` is an expected failure. There the writer has published a part with fewer frames, so no checksum matches.

A later model tester saw the loss after a plain SIGKILL, now and then. A script with 30 streams, whose kills fell on all phases of a
segment, repeated it in 1 to 6 streams of a run. A sweep of the kill's time in the simulation showed the rest.

| Cause | Fix |
|---|---|
| The standby compared checksums only at a poll that showed an advance, and needed the last published part. If its copy arrived after that poll, it never recognized the segment, and fell back on dates. | It compares each segment's first part at every poll. The bytes count if their run began before the stream's end or before an observed advance, which excludes a restart on the same bytes. |
| A restarted writer began its next period before the standby's timeout. | While a segment is open and a standby may exist, it waits for the takeover delay and 0.5 s. |
| The standby closed no segment that only the other track had begun, so the discontinuity made it a gap. | It closes each segment that any track has begun. |
| Any refused completion dropped the retained parts. The tester suspected this, but no trace showed it. | They are dropped only if the next status shows the same positions. |

The same tester saw the last 10 to 12 s published twice, once, after an encoder's pause and restarts of the gateways. The first cause
gives that in the simulation: the dates are late by the pause, and no checksum corrects them
(`redundancy::standby_that_restarts_after_an_encoder_pause_does_not_repeat_the_end_of_the_stream` failed before). On real processes, 7 of 36
streams with a pause of 11 s and restarts failed, and the printed reports showed only losses. After the fix, the 24 streams of those runs passed.

The wait delays such a period by 1.2 s, in which the standby often takes over. The tests are
`redundancy::standby_that_gets_the_same_bytes_later_loses_and_repeats_nothing` and
`redundancy::standby_with_the_same_bytes_loses_nothing_of_a_writer_that_restarts`.

**Two encoders: no fix exists.** Let the active encoder die after the first part of a segment is published. Low latency requires
that publication, and a published part is immutable. Only the standby has the remaining frames, and they refer to its own key frame.

| Choice | Broken promise |
|---|---|
| Append them | They decode against another picture and another section |
| Publish the standby's whole segment | The first part's frames are repeated |
| The same, with the repeated frames one tick long | They are still delivered and decoded twice. Encoders share no timestamps, so the cut is only known within 200 ms. Not built. |
| Skip them | Confirmed media is lost |
| Confirm nothing on a standby until it is published | No spool outlasts an outage |

The gateway skips them. `tests/cases/run G3` shows both configurations.

## A new writer that lacks a track

The standby replaced such a writer only 2.7 s after it had seen the track fall behind, and each new period restarted that time.
The wait only serves a track that returns on both gateways, so it now runs from when the standby itself last lacked one.
That fixed five seeds (`property::standby_with_all_tracks_replaces_a_new_writer_that_lacks_one_at_once`). Running it from the
standby's first poll fixed only one.

## Still open

`confirmed_media_is_published_once_and_in_order_under_random_faults` excuses only these three causes (`simulation/losses.rs`).

| Cause | Seeds | Why it remains |
|---|---|---|
| A takeover or a restart interrupts the segment | 244 | See above. |
| The gateway that has the media is down, cut off or without its disk during the pause | 38 | The writer cannot tell it from one that never returns, so it must go on, and the media then cannot be published in order. |
| That gateway lacked a track in that segment or in the one before | 3 | All tracks of a period share one encoder's timestamps. Media that arrives after the stream has passed it gets 200, because the standby knows only where the stream ends. |

That test passes seeds 0 to 999. Of the seeds 10,000 to 19,999, six lost media for another cause, and none repeated any. Seed 12590 has passed since the writer waits for a completion.

| Seeds | Cause, by their traces |
|---|---|
| 12590, 14838, 15308 | Slow commits or a short outage keep the standby from taking over within the writer's pause |
| 10273 | The writer's audio was 7 s late, and arrived 50 ms before the other gateway's takeover was committed. The writer confirmed it before it could learn of that. This is the third cause above, but the new writer was replaced before its first part, so the test does not excuse it. |
| 13811 | A returned standby gets whole segments, each after the writer has passed it without a track |
| 17538 | A track that is 27 s late gets 200 for a segment that its gateway's takeover has skipped |

**Expected-failure test.** `simulation::tests::every_confirmed_track_and_index_is_published_under_random_faults` applies
the strict rule to the same seeds in virtual time, and stops at the first failure. Remove its `should_panic` when all
seeds pass.
