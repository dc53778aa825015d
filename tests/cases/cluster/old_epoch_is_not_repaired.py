"""After a new epoch, replacing the origins one after another loses media of the old epoch, whose URLs then get 503.

Promise: old media URLs give the same bytes for one more window, or 404, and the origins may lose their disks one after
another.
Trigger: a stream with a window of 30 s gets a new epoch. 12 s later each origin in turn gets an empty disk, and all three are
ready before the next. The caches are emptied. `--control` restarts the origins with their disks.
Expected: each URL of the old epoch gives its bytes or 404.
"""

import asyncio
import collections

from support.client import require_success
from support.cluster import Cluster, empty_caches
from support.environment import IS_CONTROL, get_time, log_event
from support.publisher import PART_DURATION_S
from support.runner import run_case
from support.writers import PartWriter


async def publish_for(stream: PartWriter, duration_s: float) -> None:
    started_at, first_position = get_time(), stream.positions["v0"]
    while get_time() < started_at + duration_s:
        due_count = first_position + int((get_time() - started_at) / PART_DURATION_S) + 1 - stream.positions["v0"]
        if due_count:
            require_success(await stream.post_batch(due_count, 1000), "an upload")
        await asyncio.sleep(PART_DURATION_S)


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final", window_s=30).create_stream()
    await publish_for(stream, 68)
    old_bodies = dict(stream.bodies)
    (cluster.get_data_directory("origin-1") / "restored").touch()
    await publish_for(stream, 12)
    for name in cluster.origins:
        cluster.restart_nodes([name], wipe=not IS_CONTROL)
        if not await cluster.wait_until_ready(cluster.origins, 20):
            raise RuntimeError(f"{name} is not ready after 20 s")
    await empty_caches(cluster)

    async def fetch_status(path: str) -> int:
        deadline = get_time() + 3
        while (response := await cluster.fetch_from_edge("edge-1", path)).status == 503 and get_time() < deadline:
            await asyncio.sleep(0.5)
        if response.is_success and response.body != old_bodies[path]:
            cluster.add_violation("bytes", f"{path} has other bytes")
        return response.status

    statuses = collections.Counter(await asyncio.gather(*map(fetch_status, list(old_bodies)[::6])))
    lost_counts = [(await cluster.fetch_metrics(name))["origin_lost_parts"] for name in cluster.origins]
    log_event(f"statuses of the old URLs: {dict(statuses)}; livetier_origin_lost_parts: {lost_counts}")
    if unavailable_count := sum(count for status, count in statuses.items() if status not in (200, 404)):
        cluster.add_violation("unavailable", f"{unavailable_count} URLs give neither their bytes nor 404")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
