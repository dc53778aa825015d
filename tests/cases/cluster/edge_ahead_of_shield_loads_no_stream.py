"""An edge that is ahead of its remaining shield can load no stream, and refuses stored parts although it has a path.

Promise: P4a (an acknowledged part is fetchable through any edge with a path to an origin that holds it).
Trigger: the site of origin-1, shield-1 and edge-1 is cut off from the other nodes. The edge's link to shield-2 fails 1 s
after the others, so the edge has a few more records than shield-1. A viewer then requests an old segment of a stream
that the edge has not loaded.
Expected: 200 within 3 s of retries. With --control, publishing stops before the partition, so no node is ahead.
"""

import asyncio

from support.cluster import LINK_SILENT, Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.ingest import create_stream, publish_parts
from support.publisher import Publisher
from support.runner import run_case

RETRY_DURATION_S = 8


async def run_scenario(cluster) -> str | None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    publisher.origin_order.reverse()
    publisher.start()
    await asyncio.sleep(1)
    await cluster.fetch_from_edge("edge-1", "/live/final/master.m3u8")
    prefix = await create_stream(cluster, "earlier", ["v0"])
    await publish_parts(cluster, "earlier", ["v0"], range(12))
    await asyncio.sleep(3)
    if IS_CONTROL:
        await publisher.stop()
        await asyncio.sleep(1)
    remote_nodes = ["origin-2", "origin-3", "shield-2"]
    cluster.set_links(["origin-1", "shield-1"], remote_nodes, LINK_SILENT)
    await asyncio.sleep(1)
    cluster.set_links(["edge-1"], remote_nodes, LINK_SILENT)
    await asyncio.sleep(5)
    deadline = get_time() + RETRY_DURATION_S
    while not (response := await cluster.fetch_from_edge("edge-1", f"{prefix}v0/s0.m4s")).is_success:
        if get_time() > deadline:
            break
        await asyncio.sleep(0.3)
    log_event(f"s0.m4s: {response.describe()}")
    if not response.is_success:
        cluster.restart_nodes(["edge-1"])
        await asyncio.sleep(4)
        retry = await cluster.fetch_from_edge("edge-1", f"{prefix}v0/s0.m4s")
        return f"for {RETRY_DURATION_S} s: {response.describe()}; after a restart of only the edge: {retry.describe()}"


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
