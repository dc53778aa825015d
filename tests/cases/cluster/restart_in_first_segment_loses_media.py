"""An encoder that restarts inside a new stream's first segment loses confirmed media, and its stream stays misdefined.

Usage: restart_in_first_segment_loses_media.py [long-segments|whole-segments] [--control]
Trigger: the documented ffmpeg command stops after 1 s, and starts again at once with the same settings.
  long-segments   -seg_duration 4 -g 120
  whole-segments  -seg_duration 2 with one fragment in each segment
Expected: all frames, one discontinuity, a key frame at each segment's start, and true EXTINF durations.
--control: the first run lasts 5 s.
"""

import sys
import time

from support.ffmpeg import FIXED_GOP
from support.real_media import MediaCluster, format_live_inputs
from support.runner import run_case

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


run_case(list_violations, MediaCluster())
