# hls.js never ended when the audio had one more segment

Found by a model tester of players. ffmpeg's last AAC frame opened a segment of 21 ms.

## Cause

If a playlist has parts, `_streamEnded` tests the middle of the last one against the buffer that both tracks share.

## Fix

The loader removes the parts of an ended playlist.

hls.js without the loader still does not end. The edge cannot remove them, because a viewer in the middle of the last
segment would have to fetch its parts twice.

## Cost

With the loader, the last segment can be fetched again.

## Test

"the loader removes the parts of a playlist only after its end".
