# V3: dash.js froze for good after an encoder's outage of 15 s

Found by a model tester of players. hls.js resumed.

## Cause

The period stayed open, so dash.js went on requesting numbers by the clock, and took the new period's segments for the
old period's.

## Fix

The timeline of `m2-dash-timeline.md`, in which a period with a successor has a duration.

A model tester of the fix found that dash.js then froze for twice the outage.
`GapController._jumpGap` waits in real time through a hole before a buffered range. Without such a range, it seeks to the
period's end as soon as it has noticed the stall, which takes 1 to 2 s. So dash.js must not preload a period that follows
a longer hole, and it preloads only after it has requested or buffered all of the previous one.

- The period before the hole ends 0.25 s after its media, and has one more predicted segment beyond that end.
- After the seek, `getValidTimeAheadOfTargetTime` searches 30 s, or to the period's end if it has one. So a hole of over
  25 s is left as it was, and dash.js still waits through it. That is open.
- The seek needs a stall within 1.5 s of the period's end. A period with a track that ends over 1 s early is left as it
  was, so dash.js still waits through that hole. That is open. It needs parts of about a second or more, or a dead track.

After an outage of 8 s, dash.js froze for 7.9 s instead of 11.7 s.

## Other attempts

- For longer holes, the growing period had a duration that ended 90 s after its media. dash.js then crossed outages of 45
  and 115 s at once. A model tester of the change found that every dash.js froze at the first duration that it had seen,
  92 s later. No script had watched for that long. It was undone.
- The first guess was the time source, which stood still during the outage. That of a reloaded manifest now runs on
  (`time_source_of_a_reloaded_manifest_runs_on_during_an_outage`), but an outage of 20 s still froze dash.js for 44 s.
- A low maximum latency makes it seek across the hole, but freezes it for good after a stall (`r24-dash-after-stall.md`).
- Withholding the new period from one reload, tried inside the player, cut the freeze to 21.5 s. Withholding it from two
  froze the player for good, so the result depends on timing, and it was not built.
- Periods without holes need each period's track time in the timeline. That was not tried. dash.js would take the outage
  for latency until its next clock synchronization, and play faster into an empty buffer, unless `availabilityStartTime`
  moved too, which DASH forbids.
- One reload with a short `timeShiftBufferDepth` would make a stalled dash.js seek. It was not built, because it would
  also move rewound viewers to the live edge.

## In the page

`web/dash-js-recovery.js` seeks to the next period after a stall of 1 s. After an outage of 45 s, dash.js then resumed together with hls.js. It also
turns off the seek to a period's end, so a stalled dash.js ends (`v12-dash-js-end.md`).

## Cost

That of the timeline.

## Test

`ended_stream_is_static_for_new_players_and_keeps_its_timing_for_others` checks the duration.
`period_before_an_outage_cannot_be_buffered_to_its_end` and `tests/cases/run V3` check the seek.
