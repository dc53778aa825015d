# FR6: `--ladder` kept the frame rate of the first seconds

**Found by** a model tester who reproduced public field reports.

**Symptom.** 122 of 456 frames were published.

**Cause.** The encoder's time base came from the probed rate, and frames that shared a tick were dropped.

**Fix.** The time base is 1/90,000, and x264 controls its rate by the timestamps (`force-cfr=0`). `-fps_mode` replaces `-vsync`,
which ffmpeg 9 lacks. The first test passed without the fix, because its source stated 30 frames a second.

**Test.** `run::tests::ladder_keeps_every_frame_when_the_frame_rate_rises`, which also passes with ffmpeg 9.0.2

**Cost.** x264 holds one more frame. ffmpeg 5.1 is the minimum.
