# M4: manifests misdescribed the media

Found by a model auditor of media from real encoders. hls.js stopped at a group with AAC and AC-3. Captions were
switched off, an audio description became the default, and the steered DASH manifest failed the schema.

## Cause

All audio tracks formed one group whose first member was the default, and a definition had no roles, captions or video
range.

## Fix

There is one group for each audio codec, and the manifests render those fields. Multivariant playlists have
`AVERAGE-BANDWIDTH`, `EXT-X-INDEPENDENT-SEGMENTS` and gzip, as Apple's rules require. `ContentSteering` comes last.

The gaps before a late track's first part now follow its `EXT-X-MAP`, which every fMP4 segment needs.

## Cost

A multivariant playlist is compressed for each request.

## Test

`crates/media/manifest/tests/documents/descriptions.rs`.
