# UR1, UR2, UR3: substitutes were revised, costly or late

**Found by** a model tester who recorded clients' requests. All three were regressions of [the fix for added tracks](clip-before-added-track.md) and of [DE4](de4-substitute-trails.md).

| Bug | Result | Cause | Fix |
|---|---|---|---|
| UR1 | A start-over of an added track named an open segment as complete, and turned a gap into a substitute. | The substitute was chosen at each rendering, from whatever had begun. | The playlist ends before the first gap whose best candidate is incomplete. The ranking uses the descriptions at that segment, and heights instead of measured bit rates. |
| UR2 | 300 such start-overs saturated an edge's thread. | Their substitutes were rendered and compressed for each start and version. | Each block has a second shared text, in which every gap has its substitute. |
| UR3 | A dead audio track paused for 5 s when a third track stopped. | Its gap waited for every track with its codec. | It waits only for tracks that rank above the best one that has completed the segment. |

**Wrong guess.** The first fix of UR1 held the whole playlist, which gave 503 while the substitute's track paused.

**Tests.** `clip_of_an_added_track_lists_only_complete_substitutes`, `clips_of_an_added_track_share_the_text_of_their_substitutes`,
`gap_of_dead_audio_waits_for_no_track_that_ranks_below_its_substitute`, and the three cases.
