# PL11: Shaka began an HLS start-over 4 to 7 s late

**Found by** a model fixer, as a chance failure of `clips.spec.ts` on overloaded cores.

**Cause.** Shaka's window starts at its live edge minus the duration of its shortest playlist. That edge follows the clock, up to one segment beyond
the longest playlist. So the start lies up to one segment into the playlist while reloads are late, plus the time by which one track's playlist is
older than the other's. `onPollWindow_` moves a position before it to 5 s after it. The one earlier segment that PL7 added had no slack for that.

**Fix.** A live clip lists up to five segments before its own, and `EXT-X-START` skips them. They belong to one run, because hls.js, Shaka and
`shaka-recovery.js` each count a jump of the dates differently in that offset.

**Wrong guess.** Two segments would cover late reloads, but not one track's playlist that arrives after the other's. The first version of the fix also
waited for the history of every track, which a cold edge loads last. A segment that is still loading now counts as media.

**Remaining.** A start-over within the first segments of a run has a shorter margin, and one from the oldest segment has none (PL10).

**Cost.** A viewer can seek five segments before `start` while the clip is live, and ffmpeg with `-live_start_index 0` begins there.

**Tests.** "Shaka begins an HLS start-over at its start although its playlists arrive late" in `clips.spec.ts` has no timing of its own. Shaka began
7.25 s late in it before the fix. Also `live_start_over_lists_five_earlier_segments_and_starts_after_them` and `segments_before_a_start_over_belong_to_one_run`.
