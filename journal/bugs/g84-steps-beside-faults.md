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

## Result, and what remains

| Seeds that nobody had debugged against, with run names | Failed | Before |
|---|---|---|
| 15,000 from 3,400,000,000, with steps and overlaps | 6 | 32 of 15,000 others |
| 30,000 from 98,000,000, without | 1 | 6 of 50,000 others |

| Seeds | What happens |
|---|---|
| 3400014907, 2000004264 | At a switch between locked encoders, the new one's first sample has been delayed by an overlap, so one frame's time is presented twice. Skipping its whole part would be worse. |
| 3400012871, 2100002361 | Two locked encoders' frames differ by the 1 ms that counts as rounding, so that skip is not declared. |
| 3400000466 | After a recovery and a step of the wall clock, two locked runs do not count as one timeline, and 1.6 s of audio are repeated. The cause is not traced. |
| 2100008387 | Two gateways get the two sides of a step back in different orders during an outage, and a sample is published twice. The exact cause is not traced. |
| 2000003538 | A crash loses the media around a step back, so nothing shows that the run was steady, and its standby on the same gateway is replayed as a restart. |
| 2100012415, 2000004025 | A fragment waits in memory at a step for up to 3.5 s, and a crash then loses it. It has had no reply. |
| 3400014119, 2200005220 | A standby with more tracks takes over late. The cause is not traced. |
