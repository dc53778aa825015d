# KB36, PL12: players reported events twice, and Shaka lost its subtitles

**Found by** model testers who read the manual and the players' sources. Both were then reproduced with an encoder's restart.

| Bug | Result | Cause | Fix |
|---|---|---|---|
| KB36 | Shaka and dash.js each started two of three events twice. | The restart cut one event at its period's end, and moved two to the next period. Neither player compares identifiers across those. | `shaka-recovery.js` reports only an event's first version, and `dash-js-recovery.js` marks the later copy as started. |
| KB36 | A version 0 `emsg` box had one time in the manifests, and another in the players. | The gateway counted from the chunk, and players from the segment or part that they had loaded. | The gateway rewrites it as version 1. It counts from the encoder's segment, if that is marked. |
| PL12 | On HLS, Shaka displayed 0 of 8 cues after a restart. | It keeps one subtitle offset for all parts. | The module gives each part and segment the number of its run. |

**Wrong guess.** PL12 did not show with one restart, because Shaka replaces an offset of exactly 0, which a young stream has. `subtitles.spec.ts` missed it for that reason.

**Not fixed.** Stock players keep both [limits](../player-limits.md). Leaving a known event out of later manifests would lose it for new viewers.

**Tests.** The last three tests of `recovery.spec.ts`, `reader_gives_a_relative_emsg_its_absolute_time`, and the two cases.
