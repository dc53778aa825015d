"""An edge unloads a stream while it is sending a growing segment of it, and that response never ends.

Promise: a growing segment is streamed as its parts arrive, and a reset needs a lost path (P3a).
Trigger: the stream has segments of 12 s. Its only client at the edge requests the second next segment, which the playback
API allows, and makes no other request. Another stream is watched at that edge.
Expected: the response completes. With --control, the client also reloads the playlist every 2 s.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.ingest import create_stream, require_ingest
from support.runner import run_case

SEGMENT_PARTS = 12


async def request_periodically(cluster, path: str) -> None:
    while True:
        await cluster.fetch_from_edge("edge-1", path)
        await asyncio.sleep(2)


async def run_scenario(cluster) -> str | None:
    await create_stream(cluster, "other", ["v0"])
    definition = {
        "target_duration_s": SEGMENT_PARTS,
        "part_target_s": 1.0,
        "segment_duration_us": SEGMENT_PARTS * 10**6,
    }
    prefix = await create_stream(cluster, "radio", ["v0"], **definition)
    paths = ["/live/other/master.m3u8"] + [f"{prefix}v0/live.m3u8"] * IS_CONTROL
    tasks = [asyncio.create_task(request_periodically(cluster, path)) for path in paths]
    started_at = get_time()
    for index in range(4 * SEGMENT_PARTS):
        msn, part = divmod(index, SEGMENT_PARTS)
        query = f"duration_us=1000000&independent={int(part == 0)}&last={int(part == SEGMENT_PARTS - 1)}"
        await require_ingest(cluster, f"radio/tracks/v0/parts/{msn}/{part}?{query}", body=index.to_bytes(1000))
        if index == 0:
            request = asyncio.create_task(cluster.fetch_from_edge("edge-1", f"{prefix}v0/s2.m4s", timeout_s=90))
        await asyncio.sleep(started_at + index + 1 - get_time())
    response = await request
    log_event(f"s2.m4s: {response.describe()}")
    for task in tasks:
        task.cancel()
    if not response.is_success or len(response.body) != 1000 * SEGMENT_PARTS:
        return f"s2.m4s was complete at the origins after 35 s, but got {response.describe()}"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
