"""An encoder that restarts inside a new stream's first segment loses confirmed media, and its stream stays misdefined.

Usage: restart_in_first_segment_loses_media.py [long-segments|whole-segments] [--control]
Promise: docs/encoders.md (200 only if each fragment is stored for publication; a restart gives one discontinuity).
Trigger: the documented ffmpeg command stops after 1 s, and starts again at once with the same settings.
  long-segments   -seg_duration 4 -g 120
  whole-segments  -seg_duration 2 with one fragment in each segment
Expected: all frames, one discontinuity, a key frame at each segment's start, and true EXTINF durations.
--control: the first run lasts 5 s.
"""

import os
import sys
import time

from irregular_encoders import FIXED_GOP, format_live_inputs, run_cluster

OPTIONS = "-streaming 0 -ldash 0 -frag_type none" if "whole-segments" in sys.argv else "-seg_duration 4 -g 120"
FIRST_RUN_S, SECOND_RUN_S = 5 if "--control" in sys.argv else 1, 16


def list_violations(cluster) -> list[str]:
    cluster.publish_dash("final", f"{format_live_inputs(FIRST_RUN_S)} {FIXED_GOP} -c:a aac", OPTIONS)
    filters = "-vf hflip -af volume=0.5"
    cluster.publish_dash("final", f"{format_live_inputs(SECOND_RUN_S)} {filters} {FIXED_GOP} -c:a aac", OPTIONS)
    cluster.end_stream("final")
    time.sleep(1)
    video = cluster.fetch_tracks("final")[0]
    violations = []
    if video.count_samples() != (expected_count := 30 * (FIRST_RUN_S + SECOND_RUN_S)):
        violations.append(f"{video.count_samples()} of {expected_count} video frames are published")
    if video.count_discontinuities() != 1:
        violations.append(f"{video.count_discontinuities()} discontinuities")
    for segment in video.get_media_segments():
        if not segment.fragments[0].is_sync:
            violations.append(f"msn={segment.msn} starts without a key frame")
        media_s = sum(fragment.duration_s for fragment in segment.fragments)
        if abs(media_s - segment.duration_s) > 0.01:
            violations.append(f"msn={segment.msn} has EXTINF:{segment.duration_s} and {media_s:.3f} s of media")
    return violations


if __name__ == "__main__":
    try:
        with run_cluster(os.path.abspath(os.environ.get("LIVETIER", "target/release/livetier"))) as cluster:
            violations = list_violations(cluster)
    except Exception:
        sys.excepthook(*sys.exc_info())
        sys.exit(2)
    print(*violations, f"violations: {len(violations)}", sep="\n")
    sys.exit(1 if violations else 0)
