# Cues and events beside a switch or a jump

**Found by** the gateway's simulation, when a model added property 8 to it: each cue and event whose media is published appears once, on its own run.
The sequencer's own random test has that property too, but no jumps, steps, ladder changes or locked encoders. The simulation models the gateway's text outbox, and skips
scenarios with a deletion, a recovery, a short window or the random planner.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 6000000949, 6000000970 | An event was 3 s or 10 minutes late. | It arrived just before the first media after a jump, and got its date from the period before that. | An event that is over 1 s ahead of the media waits for its announced time, or for two target durations. |
| 6000000838, 6000001452 | The last cue of a locked run was lost at a switch. | The text trails the video by a part, and the next run's feed took over at once. | The text catches up first. |

**Tests.** `event_after_a_jump_has_the_date_of_its_media` and `last_cues_of_a_locked_run_precede_the_switch`.

**Wrong guess.** Most of the first failures were the model's: its events had no message, and its cues no extent. A cue in a file without a segment number, and just after a
step back, is indeed dropped, because only the extent shows that step.

**Cost.** An event that is uploaded long before its announcement is listed up to two target durations later than before.

**What remains.** 21 of 1,500 seeds fail the ignored `cues_and_events_appear_once_on_their_runs`. In 10 an event is 0.4 to 6 s off, because it was dated before a hole or a switch
began another period. In 8 a cue is lost, 6 of them with locked encoders, in 2 an event is, and in 1 a cue is shown on a locked run's video. These are not traced further, and
nothing shows that they are unavoidable.
