# C5: DASH live numbers differed between providers

Found by a model auditor of the whole cluster. With one edge's clock 12 s ahead, the numbers differed by 6, and that
edge answered 404.

## Cause

The time source was the edge's wall clock.

## Fix

It is the end of the newest part plus the monotonic time since that was listed. An edge that starts during an encoder's
outage does not know how long it has lasted, so that time is limited to 1.5 s for new players.

The source is a path, since an absolute URL named the back end behind a proxy (M4). dash.js resolves a path against the
page on its first attempt, so a `direct` source follows it.

## Cost

A time request waits for the read barrier.

## Test

`time_source_follows_the_media_and_not_the_wall_clock`.
