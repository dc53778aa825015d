"""A clip leaves out the segment in which the first video rendition stopped, although another rendition has all of it.

Promise: a clip begins with the segment that contains `start`, and reaches `end` (docs/start-over.md).
Trigger: the first of two renditions stops after the first part of segment 4. The other and the audio continue.
With --control the second rendition stops instead.
Expected: each clip whose `start` or `end` is inside segment 4 has that segment.
"""

import asyncio
import re

from blackbox.playlist import parse_media_playlist
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter, format_date_us


async def run_scenario(cluster):
    writer, violations = LiveWriter(cluster, "final", {"v0": 2000, "v1": 2000, "a0": 500}), []
    running_track = "v0" if IS_CONTROL else "v1"
    await writer.create_stream()
    await writer.send_parts(25)

    async def check_clip(start_s, end_s):
        start, end = (format_date_us(writer.date_us + round(time_s * 1e6)) for time_s in (start_s, end_s))
        for _ in range(3):
            response = await cluster.fetch_from_edge("edge-1", f"/live/final/master.m3u8?start={start}&end={end}")
            if response.status != 503:
                break
        msns = []
        if response.status != 404:
            assert response.is_success, response.describe()
            uri = re.search(rf"\w+/{running_track}/clip-\S+", response.body.decode())[0]
            playlist = parse_media_playlist(
                "", (await cluster.fetch_from_edge("edge-1", f"/live/final/{uri}")).body.decode()
            )
            msns = [segment.msn for segment in playlist.segments]
        log_event(message := f"the clip of {start_s} to {end_s} s got {response.status}, and has the segments {msns}")
        violations.extend([f"{message}; segment 4 spans 8 to 10 s"] * (4 not in msns))

    await writer.send_live_parts(12, [running_track, "a0"])
    publisher = asyncio.create_task(writer.send_live_parts(24, [running_track, "a0"]))
    await check_clip(3, 9.9)
    await publisher
    await check_clip(8.5, 13)
    await check_clip(8.5, 9.9)
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
