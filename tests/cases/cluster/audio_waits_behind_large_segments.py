"""The audio of two rewinding viewers gets 503 while the origin sends their large video segments.

Promise: P3a (a listed segment starts within 1 s) and P5b (no refusal without overload).
Trigger: no fault. Two viewers read old segments of a 20 Mbit/s stream in real time through a cold shield, whose links
to the origins have 80 Mbit/s. Each asks for its audio just before its video, or with --late-audio 0.2 s after it.
Expected: each request gets 200. With --control, the links have no limit.
"""

import asyncio
import json
import random
import sys

from support.cluster import Cluster
from support.environment import IS_CONTROL
from support.ingest import send_ingest
from support.playlist import parse_playlist
from support.runner import run_case

SEGMENT_COUNT = 10
PART_BYTES = 2_500_000
LINK_BYTES_PER_S = 10_000_000


async def run_scenario(cluster) -> list[str]:
    async def send_checked(suffix: str, method="PUT", body=b"") -> dict:
        response = await send_ingest(cluster, f"final{suffix}", method, body)
        assert response.is_success, f"{method} {suffix}: {response.describe()}"
        return json.loads(response.body)

    caches = cluster.shields + cluster.edges
    for name in caches:
        cluster.kill_node(name)
    tracks = [{"name": "v0", "kind": "video", "bandwidth": 20_000_000, "codecs": "avc1.64001e"}]
    tracks.append({"name": "a0", "kind": "audio", "bandwidth": 128_000, "codecs": "mp4a.40.2"})
    await send_checked("", body=json.dumps({"target_duration_s": 6, "part_target_s": 1, "tracks": tracks}).encode())
    await send_checked("/tracks/v0/init", body=b"init")
    await send_checked("/tracks/a0/init", body=b"init")
    epoch = (await send_checked("", "GET"))["epoch"]
    for msn in range(SEGMENT_COUNT + 10):
        parts = [random.randbytes(PART_BYTES if msn < SEGMENT_COUNT else 100) for _ in range(6)]
        for index, body in enumerate(parts):
            query = f"duration_us=1000000&independent={int(index == 0)}&last={int(index == 5)}"
            await send_checked(f"/tracks/v0/parts/{msn}/{index}?{query}", body=body)
            await send_checked(f"/tracks/a0/parts/{msn}/{index}?{query}", body=random.randbytes(16_000))
    if not IS_CONTROL:
        cluster.set_links(cluster.shields, cluster.origins, bytes_per_s=LINK_BYTES_PER_S)
    for name in caches:
        cluster.start_node(name)
    assert await cluster.wait_until_ready(cluster.names), "the nodes are not ready"
    playlist = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/v0/dvr.m3u8")
    assert playlist.is_success and parse_playlist(playlist.body.decode()).first_msn == 0, playlist.describe()

    violations = []

    async def fetch_segment(track: str, msn: int) -> None:
        await asyncio.sleep(0.2 * (track == "a0" and "--late-audio" in sys.argv))
        response = await cluster.fetch_from_edge("edge-1", f"/live/final/{epoch}/{track}/s{msn}.m4s")
        if not response.is_success:
            violations.append(f"{track}/s{msn}.m4s: {response.describe()}")

    for msn in range(SEGMENT_COUNT // 2):
        numbers = (msn, msn + SEGMENT_COUNT // 2)
        fetches = [fetch_segment(track, number) for number in numbers for track in ("a0", "v0")]
        await asyncio.gather(*fetches, asyncio.sleep(6))
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
