# U5: the offline player's instructions did not work

Found by a model tester. The setting had no effect.

## Cause

An edge reads `edge.hls_js_path` only at its start, which the message did not say.

## Fix

The message names the package, the configuration file and the restart.

## Cost

None.

## Test

"the page plays the demo from the pinned or a local hls.js".
