"""After the documented upgrade, a gap is longer than the time that it covers, and the video's dates go back.

LIVETIER_PREVIOUS names a binary of 0.1.0.
Trigger: ffmpeg sends video segments of 10 s and audio segments of 2 s. Step 3 of the upgrade restarts the gateway
in the middle of a video segment. `--control` takes the same steps, but starts with the new release.
Expected: within a period, each video segment starts when the previous one ends, at the date of that audio segment.
"""

import itertools
import time
from datetime import datetime

from support.deployment import ORIGINS, Deployment, use_previous_release
from support.environment import IS_CONTROL, log_event, require_condition, wait_until_blocking
from support.procedures import (
    finish_upgrade,
    read_playlist,
    restart_nodes,
    start_small_encoder,
    stop_nodes,
)
from support.runner import run_case


def list_segments(playlist: str) -> list[tuple[str, float, float, bool]]:
    """Returns (URI, date, duration, whether a discontinuity precedes it) of each segment."""
    segments, date_s, duration_s, is_discontinuous = [], 0.0, 0.0, False
    for line in playlist.splitlines():
        tag, _, value = line.partition(":")
        is_discontinuous |= tag == "#EXT-X-DISCONTINUITY"
        if tag == "#EXT-X-PROGRAM-DATE-TIME":
            date_s = datetime.fromisoformat(value).timestamp()
        elif tag == "#EXTINF":
            duration_s = float(value.rstrip(","))
        elif line and line[0] != "#":
            segments.append((line, date_s, duration_s, is_discontinuous))
            date_s, is_discontinuous = date_s + duration_s, False
    return segments


def find_violations(deployment: Deployment) -> list[str]:
    if not IS_CONTROL:
        use_previous_release(deployment)
    deployment.start_cluster()
    start_small_encoder(deployment, 300, "-frag_type duration -frag_duration 0.333")
    require_condition(wait_until_blocking(lambda: deployment.get_live_position("final"), 30), "no stream")
    deployment.binaries = {}
    deployment.apply_changes(delay_s=0)
    require_condition(wait_until_blocking(lambda: deployment.get_live_position("final") >= (1, 9), 30), "no progress")
    stop_nodes(deployment, ORIGINS)
    restart_nodes(deployment, ["gateway-1"])
    time.sleep(12)
    finish_upgrade(deployment)
    time.sleep(16)
    video, audio = (list_segments(read_playlist(deployment, track)[1]) for track in ("stream0", "stream1"))
    for segments in (video, audio):
        log_event(" ".join(f"{'|' * item[3]}{item[0]}@{item[1] - video[0][1]:.1f}+{item[2]:.1f}" for item in segments))
    violations = [
        f"video {later[0]} starts {earlier[1] + earlier[2] - later[1]:.1f} s before the end of {earlier[0]}"
        for earlier, later in itertools.pairwise(video)
        if earlier[1] + earlier[2] - later[1] > 0.5
    ]
    return violations + [
        f"{first[0]} starts {second[1] - first[1]:+.1f} s later in the audio than in the video"
        for first, second in zip(video, audio)
        if abs(second[1] - first[1]) > 0.5
    ]


run_case(find_violations, Deployment(gateway_count=1))
