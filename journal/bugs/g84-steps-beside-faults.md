# G84: steps of the timestamps beside other faults

**Found by** the gateway's simulation, after a model added jumps, steps back and overlaps to it. 32 of 15,000 seeds from 2,000,000,000 failed,
11 of them with reordered or repeated media. The first guess, that all were the gateway's, was wrong: half were the planner's, and needed no step.

## The two sides of a step back in one source

A source's decode times only rise, so each step back opens the run's next source. Only the gateway's memory said which one a fragment belongs to.

| Seed | What the gateway had missed | Result |
|---|---|---|
| 2000014979 | It lost its disk just before the step. | The later media went before the earlier, in one source. |
| 2000007559, 2000008328 | The last request before the step arrived after the first one behind it. | It was published last. |
| 2000000346 | It was paused during the step, and the origins already had the next source. | Its backlog went into that one, and the rest into a third. |
| 2000012461 | It lost everything before the step, and the other gateway did not. | The two gave one fragment different sources. |
| 1100002802 | A request from before a jump forward arrived late. | It looked like a step back by 600 s. |

**Fix.** Within a source, the encoder's segment and `mfhd` numbers rise with the decode times. Each append now has the numbers of its first fragment, and a
recording keeps its lowest and its highest. Before it uploads, a gateway compares. On a contradiction it moves its pending fragments to the adjacent
source, and counts on from there. A source before the first has the generation -1. The planner does not return to an earlier generation for late requests.
The recording has the track's shift too, which a gateway without its disk takes over.

A number in every part, with a planner that never goes back in them, was the other option. It would have kept the order, but left the live media as
backfill in the wrong source, where it gets 409.

The first version broke 100 more seeds: a new field of the stored track had the name of one in a flattened struct, so the gateway forgot its runs at each restart.

## The other causes

| Seeds | Cause | Fix |
|---|---|---|
| 2000005522, 2000000054 | A track that began just after a step was put into the source before it. | A first fragment that fits no other track waits for their step. |
| 1100001080, 2000014088 | Every jump forward waited 3 s for the "missing" media, and a track with a lost request waited 3.5 s for its order. | The numbers bound what can be missing, and show the side of a request that comes late. |
| 2000003353, 2200009385 | A later generation overtook an earlier one, or a standby, because it has the start of its run. | Generations are ordered by their numbers. |
| 2000014088, 2000009469 | A jump or a step hid that a run was steady, so its standby was replayed as a restart. | Paced requests count beside steady ones, also across a step back. |
| 2000011737, 2000008213 | A standby that uploads 4 s at once, in a stream with 2 s segments, counted as stopped during the handover to it. The stream froze for 3 s in every 4. | Until a source has had three uploads, its newest burst gives its interval. |
| 2000014687, 2100007461 | Tracks that are named by index put two runs' audio into different tracks, so the larger ladder never took over. | Equal formats count as one track. |
| 2000011334 | After a switch between locked runs, the audio began under another name. Its track stayed attached to the old name, and silent for good. | The track is detached. |
| 3100009444 | A track's first position was stored only after 2 s, so a restart missed a step that followed its spool. | It is stored at once. |
| 3200002042 | After a restart, a repeated request overlapped the stored position by a frame, and the spool had later media. That looked like a step, and shifted the track for good. | An overlap of a stored position is no step. |
| 2100004320, 2000010195 | A frame that was declared too long counted as having passed the next key frame, so no segment began there. | Only half of the last sample counts, under the rules of version 4. |

The shorter wait first shifted a late request by 602 s (1000000100): the period's end had been taken from the media that had arrived, so
the rest looked like a track that had missed the step. That end now includes the time that the arrivals show as missing.

**Tests.** `media_of_both_sides_of_a_step_is_published_once_and_in_order` and the six after it in the simulation,
`jump_forward_stops_the_stream_only_while_a_request_is_missing`, `track_that_starts_at_a_step_back_is_published` and
`wrapped_time_and_shift_survive_a_restart`. `overlapping_runs_keep_all_properties` is no longer ignored.

**A change to the checker.** A gateway keeps a section in memory although it has answered 507 for it. Property 6 took that track as undelivered, and demanded the tracks of another
run, although only one run can be published (2100001546, 1100005463). If a section arrived during write errors, and gives its run a track that the other lacks, all tracks of
that run may now be published instead. A first version exempted a track whenever the rival's was recorded, which a reviewer found weaker, since it rested on the system's own output.

**Cost.** An append grows by about 80 bytes, and a reply by twice that for each track. A track whose timestamps are over three target durations from the others'
begins 3.5 s later.

## One rule in the log

After those fixes 28 of 40,000 new seeds still failed (from 4,000,000,000), 11 of them with wrong, repeated or lost media. Two gateways could still number the generations
differently, and each further correction in the gateway had bred another case (2100008387, 4000000805, 4000025786).

So the log no longer trusts the generations. Before it attaches a track, or continues with another source, `run_order.rs` compares the recording with the
others of the same run by the encoder's numbers. One that precedes a published recording is passed whole. One on the same timeline is passed up to the same time.
The planner reads the same function. From seed 5,000,000,000 on, the random planner also gets runs with a step back, which the simulation had spared it.

A number in every part was the other option. It needs no comparison of recordings, but costs every part of the window, and stops a stream for good when an encoder restarts
its numbers. The gateway now reports such a restart, and the rule then rests for that run.

| Seeds | Other causes of wrong media | Fix |
|---|---|---|
| 4000005705 | **A confirmed frame was lost.** Its predecessor was declared twice as long, so the next request seemed to adjoin, and was joined into one part. The frame then arrived, and counted as stored because that part spanned its time. | Only a fragment that the spool had when the part was cut counts. The late one is refused. |
| 5200016571 | A deleted run was published again, after a step back at a gateway without its disk. | All sources of a run have its earliest start. |
| 2000004264, 4000000794 | An overlap delays the decoding of the next sample, so at a switch between locked encoders it seemed unpublished. | A part states how much earlier its first sample is presented. |
| 2100002361, 4000029673 | A skip of 1 ms between locked encoders counted as rounding. | The limit is 0.1 ms there. |
| 3400000466 | A step of one gateway's clock made a locked run seem to trail by 11 s. | The reported step is subtracted. |
| 4000030720, 4000036683 | When the published run stopped, a locked standby repeated 2 s of audio in a track with another name. | Such a track starts after the others of its kind. |
| 5000019060, 5000022368 | A last frame that was declared too long closed its segment. The next one began without a key frame, which deferred a discontinuity. | Such a frame predicts no end. |
| 4000002759, 4000020091 | A jump of 3 s hid that a run with long uploads was steady, so its standby was replayed as a restart. | A jump took no time if the request kept its pace without it. |
| 5000023824, 5100024182, 120006592 | The same, after a step back, or once the standby's start had expired. | The generations of a run count together, and the stored start counts. |

| Seeds | Late or unpublished media | Fix |
|---|---|---|
| 4000034695 | **A standby with video never took over,** and the audio paused every 2 s, because an overlap made each key frame seem overdue. | The last sample's start counts, not its end. |
| 4000010313, 2200005220 | A hole doubled the standby's key frame interval. | Intervals across a hole are ignored. |
| 4000036279 | A rendition that the new run lacks stayed attached, and dictated the boundaries of the others. | It is detached. |
| 4000032458, 4000021373, 5000020712 | In a burst across a step back, a track waited twice for 3.5 s, or began in the wrong generation. | It is compared with the tracks that have already stepped. |
| 5000011885, 5100022733 | The stream's creation waited for a run without a whole segment. | Another run's segments, or 5 s of any track, end the wait. |
| 4000000961, 4000019888, 4000025567 | The planner acted a few milliseconds before the media that it needed. | It waits for that time. |

Predicting a standby's first key frame interval from the stream's segments would have fixed 3400014119, which resumes 3 ms late. It stopped the stream for 6 s beside a
standby with rare key frames, so it was undone.

**Tests.** `sample_in_two_sources_of_a_run_is_published_once` and the fourteen after it in the simulation. Their seeds failed before.

**A second change to the checker.** The alternative of property 6 demanded a track whose section had never arrived (2100008219). It now leaves that track out.

**Cost.** A part has one more field, which is empty without an overlap. Locked encoders whose timestamps are rounded to milliseconds can now get a discontinuity at a switch.
A hole of a run with two gateways, and a restart that lacks video or audio, wait up to 0.25 s longer.

## Result, and what remains

| Seeds that nobody had debugged against, with run names | Failed | With wrong media |
|---|---|---|
| 40,000 from 4,000,000,000, before these fixes | 28 | 11 |
| 30,000 from 5,400,000,000, and 20,000 without irregularities from 130,000,000, before the last change | 10 | 2 |
| 30,000 from 5,500,000,000, and 20,000 from 140,000,000 | 9 | 3 |

None of those 100,000 loses a confirmed sample, or publishes a sample twice or out of order within its run. Each further sample of seeds has had new causes, so the rest is
not a few bugs. Two of the 19 pass on the earlier code (5400028680 and 5500021285), and resume late. All are in `known_failures_with_run_names_pass`.

| Seeds | What happens |
|---|---|
| 130003687 | A locked run's backlog arrives 8 s late, and two of its requests agree by chance. Its clock then counts as wrong, and it repeats 6 s. |
| 2000003538, 5400005527 | Holes hide that a run was steady, so a standby on its gateway is replayed as a restart. |
| 5300025383 | A rendition whose requests are late on both sides of a step back is shifted 2 s less than the others. |
| 5100027262 | With a reused name and the random planner, a sample is published twice, because the numbers of that source have no order. |
| 5500020100 | A crash loses one unconfirmed frame whose time an overlap covers, so the skip is not declared. |
| 5300008947, 5500015224, 5500016864 | A skip's discontinuity comes late. The cause is not traced for all three. |
| 2100012415, 5000027277 | A fragment waits in memory at a step, and a crash then loses it. It has had no reply. |
| 4000028765, 5400028680 | A standby with more tracks uploads whole segments and trails the published run, so the handover waits for up to two segments. |
