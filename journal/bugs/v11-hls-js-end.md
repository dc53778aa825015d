# V11: hls.js never ended when the audio had one more segment

Found by a model tester of players. ffmpeg's last AAC frame opened a segment of 21 ms.

## Cause

If a playlist has parts, `_streamEnded` tests the middle of the last one against the buffer that both tracks share.

## Fix

An ended playlist has no parts if a track of the other kind ends before the middle of its last part. The first fix did
that only in the loader, because a viewer in the middle of a segment would have to fetch its parts twice. So a blocking
reload still gets the parts if it is inside a segment and has not been told of the last part. hls.js without the loader
then still does not end, which takes an `end` within one reload of the last part.

## Other attempts

Leaving out only the last segment's parts was not built. `_streamEnded` would then test an earlier part, and end too soon.

## Cost

A viewer who knows all parts but has not loaded them can fetch one segment whole, and so part of it again.

## Test

`ended_track_that_outlasts_the_other_kind_has_parts_only_for_a_viewer_who_lacks_some`, `tests/cases/run V11`, and
"the loader removes the parts of a playlist only after its end".
