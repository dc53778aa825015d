# DE11: ffmpeg saved only one period of a DASH clip

**Found by** a model tester of delivery. Across an encoder's restart, ffmpeg saved 240 of 480 frames, and exited with 0.

**Cause.** ffmpeg reads one period of a manifest. The manifest is valid, and needs a period for each run.

**Fix.** A request whose `User-Agent` starts with `Lavf/` is redirected to the HLS playlist of the same range, if the static manifest has
several periods. ffmpeg finds the format from the content. The find proposed a refusal, which would only have named that URL.

**Cost.** `-f dash` now fails on such a clip. An archive, a live manifest and another `User-Agent` are not covered.

**Tests.** `ffmpeg_gets_hls_instead_of_a_finished_manifest_with_two_periods`, and the case DE11.
