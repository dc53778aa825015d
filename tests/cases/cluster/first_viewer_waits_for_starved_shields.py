"""The first viewer of a stream waits over 1 s at shields that are short of CPU time.

Promise: D4 (a viewer who joins a cold edge meets the same join limits as others), and P3a.
Trigger: the shields run for 30 ms in every 430 ms. Each of 20 live streams then gets its first viewer in the region.
Expected: its first playlist and its first part each arrive within 1 s. With --control, the streams were requested before.
The bug shows in about half of the runs.
"""

import asyncio
import re

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.publisher import Publisher
from support.runner import run_case

STREAM_COUNT = 20


async def throttle_shields(cluster: Cluster) -> None:
    while True:
        for shield in cluster.shields:
            cluster.pause_node(shield)
        try:
            await asyncio.sleep(0.4)
        finally:
            for shield in cluster.shields:
                cluster.resume_node(shield)
        await asyncio.sleep(0.03)


async def join_stream(cluster: Cluster, publisher: Publisher) -> str | None:
    """Returns the first request that was refused or late."""
    directory, name = publisher.get_track_path("v0"), "live.m3u8"
    for _ in range(2):
        started_at = get_time()
        response = await cluster.fetch_from_edge("edge-1", directory + name)
        log_event(summary := f"{directory}{name}: {response.describe()}")
        if response.status != 200 or get_time() - started_at > 1:
            return summary
        if name == "live.m3u8":
            name = re.findall(r'#EXT-X-PART:.*URI="([^"]+)"', response.body.decode())[-3]
    return None


async def find_bug(cluster: Cluster) -> str | None:
    publishers = [Publisher(cluster, f"stream-{index}", track_count=1) for index in range(STREAM_COUNT)]
    for publisher in publishers:
        await publisher.create_stream()
        publisher.start()
    await asyncio.sleep(3)
    for publisher in publishers if IS_CONTROL else []:
        await join_stream(cluster, publisher)
    throttling = asyncio.create_task(throttle_shields(cluster))
    await asyncio.sleep(3)
    failures = []
    for index, publisher in enumerate(publishers):
        # Each viewer arrives in another phase of the shields' cycle.
        await asyncio.sleep(0.02 * index)
        failures.append(await join_stream(cluster, publisher))
    throttling.cancel()
    return next(filter(None, failures), None)


if __name__ == "__main__":
    run_case(find_bug, Cluster(edge_count=1))
