"""An edge stays with a shield whose link is too slow for the stream, as long as it also receives rewinds.

Promise: P3b (playlists are fresh while the edge has a path).
Trigger: the edge's preferred shield sends at 90% of the stream's rate, and a viewer keeps loading old segments.
Expected: live viewers get no refusal and no part over 4 part durations late. With --control, nobody rewinds.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time
from support.link_proxy import LinkProxy
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import require_uninterrupted_playback, start_viewers

PART_BYTES = 60_000
STREAM_BYTES_PER_S = 3 * 3 * PART_BYTES


async def run_scenario(cluster: Cluster) -> None:
    publisher = Publisher(cluster, part_bytes=PART_BYTES)
    await publisher.create_stream()
    for _ in range(4):
        await publisher.prefill_history(20)
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 3)
    await asyncio.sleep(4)
    started_at, rewinds = get_time(), []
    slow_link.bytes_per_s = 0.9 * STREAM_BYTES_PER_S
    for index in range(150):
        path = f"{publisher.get_track_path(f'v{index % 3}')}s{index // 3}.m4s"
        if not IS_CONTROL:
            rewinds.append(asyncio.create_task(cluster.fetch_from_edge("edge-1", path)))
        await asyncio.sleep(0.08)
    await asyncio.gather(*rewinds)
    require_uninterrupted_playback(cluster, viewers, "slow shield", started_at)


if __name__ == "__main__":
    fixture, slow_link = Cluster(edge_count=1), LinkProxy(1e9)
    fixture.link_proxies["edge-1", "shield-1"] = slow_link
    run_case(run_scenario, fixture)
