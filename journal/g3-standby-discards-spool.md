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

If the active encoder restarted inside an outage, its gateway crossed the hole at once, and the standby discarded that
time. The active gateway now pauses there for as long as a takeover needs
(`standby_fills_a_hole_in_the_backlog_of_the_active_gateway`).

Rejected: publishing the segment that the takeover interrupted. It would lose nothing and shorten the pause, but
viewers would see up to a segment twice. Also rejected: keeping all tracks within one segment of each other, so that
a takeover cannot pad a trailing track. One slow rendition would then stall all viewers.

The fix is partial: see "Still open" below.

**Cost.** A standby keeps its spool through an outage. A hole in a backlog pauses it for up to 3.7 s.

**Tests.** `simulation::tests::standby_publishes_what_the_active_gateway_did_not_whatever_its_clock_says`,
`simulation::tests::gateway_that_was_cut_off_continues_where_its_dead_replacement_stopped`.

## Still open

The exception in `confirmed_media_is_published_once_and_in_order_under_random_faults` was widened after seeds failed.
It excuses the segments that a takeover interrupted. It also excuses an unpublished part when the other gateway
published any track of the same or a later segment before the part's own gateway continued that track. That test
therefore cannot detect G3, and its passing does not show that two gateways lose nothing.

The strict rule has neither exception: some gateway must have published the same track and index. With the same
workload it fails 309 of the seeds 0 to 999: 309 of the 507 with two gateways, and none of the 493 with one.
A seed can show several kinds of loss. The maximum is the total for one track in one seed.

| Confirmed media that nobody publishes | Seeds | Maximum | Examples |
|---|---|---|---|
| The rest of a partly published segment | 245 | 4 s | 893: a takeover interrupts it. 899: the writer restarts inside it, and the standby has the rest. |
| One track of a segment whose other track the other gateway published | 133 | 28 s | 669: the writer's encoder omits 6 s of audio, which become gaps although the standby has them. |
| Segments of which no track is published | 65 | 22 s | 602: the writer is down while the standby gets no replies from the origins, then returns and publishes newer media. 412: an outage at the start costs the first segment. |
| One track of a segment whose other track the same gateway published | 24 | 6 s | 492: a takeover pads the old writer's trailing track with gaps. |

The third row is the symptom of G3. In 160 seeds, some loss lies outside the segments that a takeover interrupted, so
only the `next` clause of `check_confirmed_parts` excuses it. The counts come from a temporary classification of every
lost part. The examples are read from the faults and timelines of those seeds, and were not traced through the forwarder.

**Expected-failure test.** `simulation::tests::every_confirmed_track_and_index_is_published_under_random_faults` applies
the strict rule to the same seeds in virtual time, and stops at the first failure. Remove its `should_panic` when all
seeds pass.
