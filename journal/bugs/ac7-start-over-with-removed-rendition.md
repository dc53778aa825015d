# AC7, AC8 and AC9: HLS replays across an encoder's restart

**Found by** a model tester of the clients, who played start-overs, clips and archives in all three players.

## AC7: stock Shaka could not play a start-over across the removal of a rendition

It failed to load with a `TypeError`, or jumped to the live edge near the restart.

**Cause.** This is inferred from the fix. The start-over offered the removed rendition, whose live playlist has only gaps since the restart.

**Fix.** Until a clip has ended, it leaves out a dead rendition, as `master.m3u8` does, if a running one has media or a substitute for all of it.
Substitutes for the trailing gaps were not built, because a listed gap must never change.

**Cost.** That viewer lacks the rendition also for the time in which it ran. The blocking history now allows that.

**Tests.** `live_start_over_leaves_out_a_dead_rendition_if_another_has_all_its_segments`, and the case.

## AC8: a cue stays on the screen over the next run (open)

Each WebVTT segment must state a cue's whole duration, and its bytes are published before anyone knows that the run will end. Cutting each copy at its
segment's end would break that rule of HLS, and give published paths other bytes. hls.js's loader sees only the files, and cannot change a cue that
the player holds. No change was built. DASH ends the cue with its period.

## AC9: stock Shaka reports a marker late (open without its module)

Shaka removes an outage from its media's timeline, but not from `START-DATE`. The dates are right for other players, so only `shaka-recovery.js` can correct that.
