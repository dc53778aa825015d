"""With origins in three sites, an acknowledged part's `Location` gets 503 after a power cut in which one disk is lost.

Promise: an acknowledged part stays fetchable by its URL with any one disk lost, and keeps its name.
Trigger: the round trip between the leader and the receiving origin is 160 ms, and the third origin is 400 ms from both. All three
lose power right after an acknowledgement, and the receiving origin returns with an empty disk.
Expected: the edge serves each acknowledged `Location`.
--control: the power fails 1 s after the acknowledgement.
"""

import asyncio
import os

from support.client import require_success
from support.cluster import Cluster, empty_caches
from support.environment import IS_CONTROL, log_event, wait_until
from support.procedures import list_position_files
from support.runner import run_case
from support.writers import PartWriter


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(6, 1000), "the first batch")
    leader = await cluster.find_leader()
    receiver, third = (name for name in cluster.origins if name != leader)
    # The delays rise in steps, so that no election starts.
    for step in range(1, 9):
        cluster.set_links([leader], [receiver], delay_s=0.01 * step)
        cluster.set_links([leader, receiver], [third], delay_s=0.025 * step)
        await asyncio.sleep(0.7)
    await asyncio.sleep(3)
    stream.origins = [receiver]
    for _ in range(3):
        require_success(await stream.put_part(1000), "an upload")
        await asyncio.sleep(0.5)
    if await cluster.find_leader() != leader:
        raise RuntimeError("the leader has changed")
    position_files = [path for name in cluster.origins for path in list_position_files(cluster, name)]
    response = require_success(await stream.put_part(1000), "the last upload")
    await asyncio.sleep(1 if IS_CONTROL else 0)
    for name in cluster.origins:
        cluster.pause_node(name)
    for name in cluster.origins:
        cluster.kill_node(name, is_quiet=True)
    log_event(f"{response.headers['location']} was acknowledged: {response.describe()}")
    for path in position_files:
        os.remove(path)
    cluster.wipe_disk(receiver)
    await asyncio.sleep(1)
    cluster.set_links(cluster.origins, cluster.origins)
    for name in cluster.origins:
        cluster.start_node(name)
    if not await cluster.wait_until_ready(cluster.origins, 30):
        raise RuntimeError("the origins are not ready after the power cut")
    await empty_caches(cluster)
    for path, body in stream.bodies.items():

        async def is_served(path=path, body=body) -> bool:
            return (await cluster.fetch_from_edge("edge-1", path)).body == body

        if not await wait_until(is_served, 8):
            cluster.add_violation(
                "unfetchable", f"{path}: {(await cluster.fetch_from_edge('edge-1', path)).describe()}"
            )


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
