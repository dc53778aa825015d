# RC5, again: a reload waited for its track's whole history

**Found by** a model tester who recorded requests under faults. [The first fix](rc1-subscriptions.md) was listed as complete, but its case still failed:
after a failover with 70 streams, 58 reloads took 1.3 to 1.8 s.

**Cause.** There were two.

1. The relay reported only a track's last page. The next part makes the edge list earlier pages, but an idle stream has no next part. With the
   fair order of the first fix, all tracks then finished together, at the end.
2. Workers never said which track a viewer waits for, so six of seven first pages were for nobody.

**Fix.** A request that waits for missing history names its track to the relay, as a downstream node's request does. Such tracks go first, and
each of their pages causes an event. Other tracks still cause one event, because each event rebuilds a listing.

**Wrong guess.** The first fix changed only the order of the pages, and its test checked only that order.

**Test.** `live_playlist_of_an_idle_stream_needs_only_the_newest_page_of_history`, and the case RC5.

**Cost.** A requested track's listing is rebuilt for each page of 1,024 segments.
