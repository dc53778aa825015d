# T22: players froze at a switch between locked encoders inside a segment

**Found by** a model tester of redundancy. The rest of the segment is a gap in every track, and each track can return with another number.

| Player | Symptom | Cause | Fix |
|---|---|---|---|
| dash.js | Frozen for good, with its module | The audio returned one number before the video, and got a period of 0.2 s without video. | A kind that is not dead joins the period that the other has just begun. That period is not listed before. |
| Shaka | Frozen for 5 to 8 s, with its modules | `handleStreamingError_` waits for a backoff at each gap, and resets it only after `maxAttempts`. Our 10 attempts let it reach 2.5 s, for each track. | The module sets the factor to 1, and paces retries itself. |
| Shaka | Error 1011 | It stops a track whose playlist ends with a gap. | The module retries after each reload, and makes the error recoverable. |
| Shaka | A part skipped, once | The module's seek across a short gap met Shaka's own handling, and a part was requested twice. | It seeks only across gaps of over 5 s. |
| dash.js | Frozen for good after 3 of about 80 seeks of its module | The seek cancels the preloading of the next period. If the target is already buffered, dash.js can then request no further segment. | The module loads the stream again at that position, which took 1.9 s once. |
| dash.js | Frozen for 5.8 s | `seekToPresentationTime` stops at the live edge, just before the period, and the module waited 4 s. | It repeats such a seek after 1 s. |

**Wrong guess.** A second seek does not restart dash.js: `prepareInnerPeriodPlaybackSeeking` does nothing at a buffered position.

**Not fixed.** Stock Shaka can repeat a part (T24), for the reason of [V22](v22-shaka-repeats-after-restart.md). Stock dash.js can wait through the hole.

**Cost.** The joining kind begins up to two segments after its period.

**Tests.** `kind_that_returns_just_after_the_other_joins_its_period`, `recovery.spec.ts`, and the case T22 with `--helpers`.
