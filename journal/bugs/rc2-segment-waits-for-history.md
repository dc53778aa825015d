# RC2: an edge refused a listed segment after it had unloaded the stream

**Found by** a model tester of recorded histories. The only viewer of a 24-hour window paused for 33 s. Its next segment got 503 for 1.2 s at 20 ms from the shield, and for 3.8 s at 80 ms.

**Cause.** The edge needs a segment's record to know its parts, and loaded the history strictly from the newest page backwards: 43 round trips. A viewer who moves to a cold edge met the same.

**Fix.** A request for a segment of the missing history fetches that page at once. The relay keeps such pages beside the timeline until the ordered loading has reached them.
They end at multiples of 1,024, so scattered viewers fetch each at most once. The protocol is unchanged.

**Rejected.** Keeping streams loaded for longer only moves the limit. Fetching all pages in parallel still takes 7 MB for each track.

**Test.** `old_segment_does_not_wait_for_the_newer_pages_of_history`, and the case RC2: 200 after 0.28 s at 80 ms, and 0.52 s at 150 ms.

**Cost.** Such a page is fetched twice. Until the history is complete, its segments are fetched with one request for each part. A playlist still waits for the history that it lists.
