"""A distant edge refuses a listed segment when a shield and an origin fail together, although a path remains.

Promise: P3a (listed media starts within 1 s while the edge has a path).
Trigger: the shields are 240 ms (round trip) from the origins. As a viewer requests an old segment, the edge's preferred
shield and one origin are paused. Each origin is tried in turn.
Expected: every request gets 200. With --control, no node is paused.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.publisher import Publisher
from support.runner import run_case
from support.viewer import check_media


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1)
    await publisher.create_stream()
    await publisher.prefill_history(100)
    cluster.set_links(cluster.shields, cluster.origins, delay_s=0.12)
    for msn, origin in enumerate(cluster.origins):
        await asyncio.sleep(5)
        paused_nodes = [] if IS_CONTROL else ["shield-1", origin]
        path = f"{publisher.get_track_path('v0')}s{msn}.m4s"
        for node in paused_nodes[:1]:
            cluster.pause_node(node)
        request = asyncio.create_task(cluster.fetch_from_edge("edge-1", path))
        # The edge needs about this long to leave the paused shield.
        await asyncio.sleep(0.3)
        for node in paused_nodes[1:]:
            cluster.pause_node(node)
        response = await request
        log_event(f"{paused_nodes}: {response.describe()}")
        if not check_media(cluster, "edge-1", path, response, publisher.get_segment_body("v0", msn)):
            cluster.add_violation("refusal", f"with {paused_nodes} paused: {response.describe()}")
        for node in paused_nodes:
            cluster.resume_node(node)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
