"""A text track follows the audio when that leads the video by over a segment, so early cues are shown late.

Promise: a text track always has the segments and the parts of the video, and a cue that arrives before the video of its
start is displayed at its own time (docs/subtitles.md).
Trigger: the video trails the audio by 4 s, which is less than the 6 s after which it is padded. A cue arrives 0.5 s
before its video. With --control the video trails by 1 s.
Expected: the cue has its own times.
"""

import asyncio
import re

from blackbox.playlist import parse_media_playlist
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter


async def run_scenario(cluster):
    writer, violations = LiveWriter(cluster, "final", {"v0": 5000, "a0": 500, "t0": 0}), []
    await writer.create_stream()
    await writer.send_parts(12)
    await writer.send_live_parts(3 if IS_CONTROL else 12, ["a0"])
    await writer.send_live_parts(13)
    # The video ends at 8.333 s.
    await writer.send_checked("POST", "/tracks/t0/cues", b"WEBVTT\n\n00:08.800 --> 00:09.800\nGoal\n")
    await writer.send_live_parts(24)
    await asyncio.sleep(0.5)
    video = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('v0')}dvr.m3u8")
    assert video.is_success and not any(
        segment.gap for segment in parse_media_playlist("", video.body.decode()).segments
    ), "the video has gaps"
    times = set()
    for msn in range(3, 8):
        response = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('t0')}s{msn}.vtt")
        assert response.is_success, f"s{msn}.vtt: {response.describe()}"
        times.update(re.findall(r"(.*)\nGoal", response.body.decode()))
    log_event(f"the cue has the times {times}")
    if times != {"00:00:08.800 --> 00:00:09.800"}:
        violations.append(f"the cue for 8.8 to 9.8 s arrived before its video, but has the times {times}")
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
