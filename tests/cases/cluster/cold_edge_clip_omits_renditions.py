"""A starting edge answers a start-over or a clip with a multivariant playlist that lacks renditions.

Promise: a multivariant playlist includes everything committed before the request, and that of a clip leaves out only
the tracks without media in its range (docs/playback-api.md, Read barrier; docs/start-over.md, Limits).
Trigger: an edge restarts behind links of 40 Mbit/s while a viewer retries `master.m3u8?start=`. The stream is under
30 s old, and its ladder takes 13 Mbit/s. With --control the edge is not restarted.
Expected: each 200 names all four tracks. A hold or a 503 is right too.
"""

import asyncio
import re

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.link_proxy import LinkProxy
from support.runner import run_case
from support.writers import LiveWriter

PART_BYTES = {"v0": 40_000, "v1": 500_000, "a0": 5_000, "t0": 0}


async def run_scenario(cluster):
    writer = LiveWriter(cluster, "final", dict.fromkeys(PART_BYTES, 1000))
    await writer.create_stream()
    writer.date_us -= 4 * 2_000_000
    await writer.send_parts(6 * 4)
    writer.part_bytes = PART_BYTES
    for proxy in cluster.link_proxies.values():
        proxy.bytes_per_s = 5_000_000
    publisher = asyncio.create_task(writer.send_live_parts())
    await asyncio.sleep(1)
    path, violations, success_count = f"/live/final/master.m3u8?start={writer.date_us // 10**6 + 2}", [], 0
    for _ in range(5):
        if not IS_CONTROL:
            cluster.kill_node("edge-1")
            cluster.start_node("edge-1")
        deadline, track_sets = get_time() + 2, []
        while get_time() < deadline:
            response = await cluster.fetch_from_edge("edge-1", path)
            if response.is_success:
                success_count += 1
                tracks = sorted(set(re.findall(r"/(\w+)/clip-", response.body.decode())))
                if tracks not in track_sets:
                    track_sets.append(tracks)
                    if tracks != sorted(PART_BYTES):
                        violations.append(f"a playlist with status 200 names only the tracks {tracks}")
            await asyncio.sleep(0.02)
        log_event(f"tracks in the replies: {track_sets}")
    assert success_count and not publisher.done(), "no reply was 200, or the publisher failed"
    publisher.cancel()
    return violations


if __name__ == "__main__":
    fixture = Cluster(edge_count=1)
    fixture.link_proxies = {("edge-1", shield): LinkProxy() for shield in fixture.shields}
    run_case(run_scenario, fixture)
