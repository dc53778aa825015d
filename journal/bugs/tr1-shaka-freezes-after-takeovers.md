# TR1, V31, V21 and PL10: Shaka with the recommended modules

**Found by** a model tester who followed the runbook (TR1), and model testers of players. With steering, `shaka-config.json` and both modules,
Shaka's tracks drifted apart at the first takeover, and it froze for good at a later one. Stock Shaka did not.

| Cause, in Shaka 5.3.8 | Effect | Fix in `shaka-recovery.js` |
|---|---|---|
| `getNextMediaSequenceAndPart_` asks for the next *segment* if the playlist has no hint, and our module removes the hint. | Each reload was held for up to 2 s, and ran into the timeout of 600 ms. | The module names the next part. |
| `NetworkingEngine.send_` bans a host for 60 s when it retries at the next URL. | Those timeouts, or an encoder's pause, banned healthy edges. In V31 the only edge left was then killed. | Each attempt has one URL. A failed pathway comes last for 10 s, and the timeouts are 2.5 s once all have failed. |
| After a change of the pathways' order, `getInitSegmentReference_` creates a reference that equals the loaded one, but has no timescale. | `timestampOffset` was no longer computed, so a run with the same section landed at the old run's times. | Each run's section has its own URL fragment. |
| `createSegments_` removes a jump of the dates of over 1 s, for each track and playlist by itself. It takes the sum so far from the newest segment if it cannot find the playlist's first one. | The tracks moved apart by the difference of their jumps (V21), or by a jump that was counted twice (TR1, [TR2](tr2-shaka-deltas-after-takeovers.md)). | The segment before a discontinuity is extended to the next date, so there is no jump. |
| The live edge is the clock less the longest segment, and the window starts one playlist's duration before it. | An extended segment would move the edge back. A start-over at the playlist's start fell out of the window, and `onPollWindow_` skipped 5 s (PL10). | The module sets the clock offset from the newest part, and lifts the window while the playlist still has its start. |

The causes are read from the source. The fixes were tested together, not one by one. The missing timescale was found last: the bans had made
Shaka load the section again, and without them `subtitles.spec.ts` froze at its restart, with the new audio at time 0.

| Rejected | Why |
|---|---|
| Removing `EXT-X-DISCONTINUITY` | `TextEngine` takes one time offset for each discontinuity number, so later subtitles would be misplaced. |
| Shifting the dates | The application would get false dates. |
| Reloads that do not block | Each costs a round trip to the origins, and no cache can share it. |
| Full playlists from the edge while a delta would have a discontinuity | Every viewer would load its whole window three times a second after each takeover. |
| `EXT-X-PLAYLIST-TYPE:EVENT` for a start-over | Its first segments can expire, which that type forbids. |

**Cost.** An outage is a hole in Shaka's timeline, as in DASH. Shaka keeps as much played media as its longest outage. The module needs
`lowLatencyMode`, without which the last segment's duration would be the reload interval. Dates that step back by over 1 s are still
removed by Shaka. Stock Shaka keeps V21, TR2 and PL10.

**Tests.** `recovery.spec.ts`, and the cases TR1, TR2, V31, V21 and PL10, with `--helpers` where they take it.
