# C3: a viewer who returned after 30 s skipped media

[Stateless playlists](../stateless-playlists.md) have replaced this design, and those of the other entries on C3, R41 and R48.

Found by a model auditor of the whole cluster. An edge was cut off for 33 s. Its viewers followed `Retry-After`, and
then got a playlist that began 6 segments after their next part: 18 of 18 skipped media that was still in the window. A
backlog of 40 s in one batch did the same without any fault.

## Cause

The short playlist spans 30 s, and a directive was compared only with its end.

## Fix

A playlist is rendered from the viewer's position if the shared one starts after it. Whole blocks of 64 segments are
reused with their compressed form.

Stock players drop `_HLS_msn` after an error, so a plain reload uses its connection's last position, kept apart for
video and audio. A segment request moves that position, so that a player keeps its long playlist while it catches up. A
request before the playlist's start is a rewind and moves nothing, because `EXT-X-MEDIA-SEQUENCE` must not fall.

A retry can come on a new connection. Each thread therefore remembers the live segment at which it became stale or was
paused, until 10 s after the outage. A restarted edge reads that segment from a file that it rewrites each
second (`c3-restarted-edge.md`).

A plain reload on a new connection to an edge that saw no outage still gets 30 s. Nothing in it differs from a new
viewer's first request. No answer to it is right for every viewer: the playlist must start between the start and the end of
the viewer's previous one, and those ranges are disjoint for two viewers who left over 30 s apart. `dvr.m3u8` has no such gap.

## Other attempts

| Option, not built | Why not |
|---|---|
| Refuse the old directive with 503 | It never ends: the segment only gets older. |
| Answer with the rewind playlist | `EXT-X-MEDIA-SEQUENCE` would fall below the viewer's previous value. |
| Put the join position into the playlist's URL | Every plain reload would grow with the session, and no cache could share it. |
| Remember positions by client address | It misses a viewer who changes edge or network, and lengthens the playlists of everyone behind one NAT. |
| Put the position into a cookie or an `ETag` | Cross-origin players send no cookies by default, a `no-store` response is never revalidated, and neither reaches another edge. |

A model tester of the fix found two faults in its first version. The outage counted only on a new connection, so viewers
behind Varnish still skipped. And a restarted edge listed its history only when all of it was loaded, which held new
viewers for 2 s. Each page is now listed with the next part (`cold_edge_lists_each_page_of_history_as_it_arrives`).

## Cost

A returning viewer's playlist is rendered for that request. For 10 s after an outage of over 24 s, new viewers get the
longer playlist too, and a restarted edge must first load the history for it.

## Test

`crates/roles/edge/tests/scripted/returning_viewers.rs`. `plain_reload_on_a_new_connection_continues_without_an_outage` shows
the open case, and is expected to fail.
