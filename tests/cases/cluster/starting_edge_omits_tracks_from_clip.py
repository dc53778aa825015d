"""A starting edge answers a clip's multivariant playlist without the tracks whose newest part it has not received yet.

Promise: a multivariant playlist includes everything that was committed before the request, and leaves out only the
tracks that have no media in the range (docs/start-over.md). Players read it once.
Trigger: an edge starts behind a link of 8 Mbit/s, and the newest part of one rendition has 1.5 MB. A viewer asks it for a
clip of older media, which all tracks have.
Expected: every 200 lists all tracks. The edge may hold the request or answer 503.
With --control, the first request is sent 4 s after the edge has become ready.
"""

import asyncio
import random
import time

from support.environment import IS_CONTROL, get_time
from support.link_proxy import create_limited_edge_cluster
from support.runner import run_case
from support.writers import SegmentWriter

TRACKS = ["v0", "v1", "a0"]
SEGMENT_COUNT = 100


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", TRACKS, part_target_s=0.6)
    await writer.create_stream()
    first_date_s = time.time() - 2 * SEGMENT_COUNT
    for track in TRACKS:
        await writer.put_dated_segments(track, range(SEGMENT_COUNT), first_date_s)
    for track in TRACKS:
        await writer.put_part(track, SEGMENT_COUNT, 0, body=random.randbytes(1_500_000 if track == "v1" else 5000))
    cluster.start_node("edge-1")
    if IS_CONTROL:
        assert await cluster.wait_until_ready(["edge-1"]), "edge-1 is not ready"
        await asyncio.sleep(4)
    url = f"/live/final/master.m3u8?start={first_date_s + 20:.3f}&end={first_date_s + 40:.3f}"
    deadline = get_time() + 8
    while get_time() < deadline:
        response = await cluster.fetch_from_edge("edge-1", url)
        cluster.counts[f"status {response.status}"] += 1
        missing = [track for track in TRACKS if f"/{track}/".encode() not in response.body]
        if response.is_success and missing:
            cluster.add_violation("missing track", f"the clip's multivariant playlist lacks {missing}")
        await asyncio.sleep(0.05)
    assert cluster.counts["status 200"], "the edge has answered no request"


if __name__ == "__main__":
    run_case(run_scenario, create_limited_edge_cluster(8))
