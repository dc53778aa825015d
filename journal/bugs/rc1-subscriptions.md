# RC1, RC4, RC5: loading and unloading streams delayed or cut the viewers of an edge

**Found by** a model tester who recorded requests under faults. All three came with [stream subscriptions](../stream-subscriptions.md).

| Bug | Result | Cause | Fix |
|---|---|---|---|
| RC1 | With a shield 280 ms away, 40 streams that went idle one after another stopped all records for 8 s. | Each removal reopened the feeds, and the next sweep closed them before their first message. | Idle streams leave together, at most every 10 s. |
| RC4 | A growing segment stopped after 30 s, and was reset. | Only a request's arrival kept its stream loaded. | An open growing segment does too. |
| RC5 | After a failover with 70 streams, reloads waited up to 3.3 s. | History was loaded stream by stream, each to the start of its window. | The track with the fewest segments gets the next page. That was [not enough](rc5-first-page-unnoticed.md). |

**Cost.** An idle stream stays loaded for up to 40 s instead of 30.

**Tests.** `streams_that_go_idle_one_after_another_leave_in_few_changes`, `stream_stays_loaded_while_its_growing_segment_is_sent`,
`every_track_gets_its_first_page_before_any_gets_another`, and the cases of these identifiers.
