# RV1: replaced origins passed the clients' generation fence

Found by a model reviewer of the fix for [LE12](le12-revision-of-lost-history.md). Two replaced origins resumed, and a
publisher or a gateway with subtitles then sent them all parts, which no viewer got.

## Cause

A request with a higher revision began a generation above it. The client's own revision so lifted the abandoned history above
the current one, and the client took it for the newer cluster.

## Fix

A skip stays within the generation, so the fence of released clients works too. A revision of a later generation is only
refused. The ingest client lowers its revision when its fence accepts an earlier generation, as after a restore.

## Cost

After a restore of a backup that precedes two or more recoveries, a client that keeps its highest revision gets
`stale_request` until it takes that of the reply, as the error asks, or restarts. That includes the clients of release 0.3.0.

## Test

`revision_of_an_abandoned_history_is_stale_and_its_client_continues` now checks the generation.
