# G85: confirmed cues and events were lost or misdated

**Found by** property 8 of the ingest simulation, in 104 of 6,000 seeds. A model reviewer showed on real processes that the first event after a step back of exactly 2 s
was 2 s early, and that a standby's events were listed for media that was never published.

| Cause | Fix |
|---|---|
| An event got its date on arrival, by extrapolating the newest period. A jump, a hole or a switch then gave its media another date. | It waits for the media of its sample's time. Only one that is still ahead after two target durations of steady media is extrapolated. |
| After a step back, one time exists twice, and the old side was taken because it was there. | The side whose media arrived nearest to the event. An event that does not fit within 0.5 s waits for the media that follows it. |
| An event before the first published media was dropped, although another track or the next side of a step still had that time. | It stays in its feed. |
| A locked switch gave the new run the whole period. | The publication records what each source has really published (`PublishedExtent`). |
| A standby's events from three target durations before the takeover were all listed. | Those that end within the previous run's media are listed only if a break would otherwise stay open or never start. |
| A cue from after a step back counted as long past while the stream was still on the old side. | A named run's cue that precedes all media of its source waits for 30 s. |
| Uploads that overtook each other hid a step back. | The feed's progress goes by arrival. |
| Text waited for the video of a run without video, so a locked switch dropped its cues. | The switch completes the text. |
| An end left the text at an open video segment that the audio had passed. | It closes that segment and continues. |
| A late cue pushed a punctual one beyond the run's last part. | In the newest part the two overlap. |

**The checker was wrong in three ways,** all with two tracks or two locked runs at one time. It now accepts an event's date from any track of its run that has that instant, and a cue that lasts
across a locked switch at its own time. It requires no cue whose time the period had already passed, in another track before the cue was stored, or with a locked run and that run's cues.
It is stricter in one way: the stream is ended, so the last segment's cues count too.

**Wrong guess.** Telling the sides of a step apart by the sources' generations. A reused run name gives two timelines one generation, and a gateway that has missed the step puts both into one source.

**Tests.** `cues_and_events_appear_once_on_their_runs`, which is no longer ignored, the seeds of `event_awaits_the_period_of_its_media`, `cue_after_a_step_back_awaits_its_media` and
`cues_of_a_run_without_video_precede_a_locked_switch`, and the sequencer's `event_beside_a_step_back_has_the_date_of_its_own_side`,
`standby_lists_no_event_for_media_that_another_run_has_published` and `cue_without_a_segment_number_follows_a_step_back`. `event_after_step_back_has_earlier_date.py` shows the step on real processes.

**Cost.** An event that is sent ahead of its media is listed only with that, up to two target durations later. One that is over 0.5 s late is listed about 0.5 s later still.
Events that wait count towards the stream's limit. All of this applies from rule version 4 on.

**Result.** With the same checker, the old code fails property 8 in 35 of 3,000 seeds from 6,200,000,000, and the new code in 10 of 50,000. Nobody had debugged against those. The goal of none is not met.

**Open.** Nine of the ten have locked encoders, and are not analysed. Among earlier seeds:

- A backlog of late cues delays a punctual one beyond the end of its run (6,000,018,960 and 6,000,050,099).
- A gateway has put both sides of a step back into one source (6,000,036,026).
- An event's time lies in the declared duration of an overlapping sample, probably, and its media follows in a later period (6,100,048,850).
- A late cue crosses a locked switch (6,100,043,652), or the stream returns to the first run before the text has followed the second one's audio (6,100,033,164).

## BR5, BR6: the first fix waited for stopped video

**Found by** a model reviewer on real processes. While the video, or only its first rendition, had stopped, a marker was listed 6 s after its audio, and late cues were withheld or lost.

**Cause.** The wrong guess that only the leading video track should show how far a source has got. And every late cue waited for later media, in case it followed a step back.

**Fix.** Any track shows the progress. An event that was sent ahead is listed although a standby takes over before its time, which the first fix had lost too. The wait of late cues is undone, so a cue without a segment number that steps back into published times counts as late again.

**Tests.** `event_is_listed_with_the_audio_while_video_is_interrupted`, `late_cues_are_shown_while_video_is_interrupted`, `event_in_video_outage_is_listed_late.py` and
`late_cues_in_video_outage_are_withheld.py`. The figures above precede this fix.
