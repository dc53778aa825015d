# X2: steered hls.js with subtitles gives up in a pause of the encoder (open)

**Found by** a model that repeated the browser tests on a busy machine. The test of subtitles across a restart failed once with `levelLoadTimeOut`.

**Cause, from the player's requests.** At the first timeouts of its reloads, stock hls.js changed to the other pathway. There its video, audio and text reloads
block at the same instant, which defeats [the text's delay](../subtitles.md#three-timeouts-at-once-x1). They time out together after 1.6 s, and no pathway is left.
So a pause of over 3.2 s is fatal. The test's pause took 2.9 s, of which 0.9 s were ffmpeg's start. With a pause of 8 s and no earlier move, it gave up at a 503.

**Not fixed.** Nothing was tried yet.

**Test.** The blocking test depended on the time that ffmpeg takes to start. It now crosses the restart with stock hls.js without steering, and with steered hls.js
with the loader. Both passed with a pause that was 2.5 s longer. Steered stock hls.js stays in it until the restart, and the test `X2` in `web/tests/subtitles.spec.ts` is an expected failure.
