# DE11: ffmpeg saved only one period of a DASH clip

**Found by** a model tester of delivery. Across an encoder's restart, ffmpeg saved 240 of 480 frames, and exited with 0.

**Cause.** ffmpeg reads one period of a manifest. The manifest is valid, and needs a period for each run.

**Fix.** A request whose `User-Agent` starts with `Lavf/` is redirected to the HLS playlist of the same range, if the static manifest has
several periods. ffmpeg finds the format from the content. The find proposed a refusal, which would only have named that URL.

**Archives.** No server can redirect there. A manifest with several periods ends with an element `period` of another namespace, which DASH players ignore.
ffmpeg compares names without namespace and case, and takes the longest period, so it opens that one's URL. That names the HLS playlist, and does not exist.
ffmpeg 5.1 and 9.0.2 now fail there, and dash.js and Shaka play all of the archive.

**Cost.** `-f dash` now fails on such a clip. An encrypted live manifest and another `User-Agent` at an edge are not covered.

**Tests.** `ffmpeg_gets_hls_instead_of_a_finished_manifest_with_two_periods`, `lost_segment_is_a_gap_in_both_formats`, and the cases DE11.
