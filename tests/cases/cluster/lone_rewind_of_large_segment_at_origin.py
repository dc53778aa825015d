"""The only viewer of an idle cluster gets 503 for old segments with large parts, because of the origin's queue.

Promise: P3a (a listed segment starts within 1 s) and P5b (no refusal without overload).
Trigger: no fault. A stream of 20 Mbit/s has segments of 6 s in 6 parts. One viewer reads old segments in real time
through a cold shield, whose links to the origins have 60 Mbit/s. These are the parameters of R17, one tier higher.
Expected: each request gets 200 with the whole segment. With --control, the edge's link has that rate instead.
"""

import asyncio
import json
import random

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.ingest import send_ingest
from support.playlist import parse_playlist
from support.runner import run_case

SEGMENT_COUNT = 8
PART_BYTES = 2_500_000
LINK_BYTES_PER_S = 7_500_000


async def run_scenario(cluster) -> list[str]:
    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await send_ingest(cluster, f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    caches = cluster.shields + cluster.edges
    for name in caches:
        cluster.kill_node(name)
    tracks = [{"name": "v0", "kind": "video", "bandwidth": 20_000_000, "codecs": "avc1.64001e"}]
    await send_checked("", body=json.dumps({"target_duration_s": 6, "part_target_s": 1, "tracks": tracks}).encode())
    await send_checked("/tracks/v0/init", body=b"init")
    epoch, bodies = (await send_checked("", "GET"))["epoch"], []
    for msn in range(SEGMENT_COUNT + 10):
        parts = [random.randbytes(PART_BYTES if msn < SEGMENT_COUNT else 100) for _ in range(6)]
        bodies.append(b"".join(parts))
        for index, body in enumerate(parts):
            query = f"duration_us=1000000&independent={int(index == 0)}&last={int(index == 5)}"
            await send_checked(f"/tracks/v0/parts/{msn}/{index}?{query}", body=body)
    cluster.set_links(cluster.shields, cluster.edges if IS_CONTROL else cluster.origins, bytes_per_s=LINK_BYTES_PER_S)
    for name in caches:
        cluster.start_node(name)
    assert await cluster.wait_until_ready(cluster.names), "the nodes are not ready"
    playlist = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/dvr.m3u8")
    assert playlist.is_success and parse_playlist(playlist.body.decode()).first_msn == 0, playlist.describe()

    violations = []
    for msn in range(SEGMENT_COUNT):
        response = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/s{msn}.m4s")
        log_event(f"s{msn}.m4s: {response.describe()}")
        if not response.is_success or response.body != bodies[msn]:
            violations.append(f"s{msn}.m4s: {response.describe()}")
        await asyncio.sleep(response.sent_at + 6 - get_time())
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
