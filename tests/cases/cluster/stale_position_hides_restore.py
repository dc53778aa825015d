"""After a restore of all origins from backups, acknowledged URIs get a second body.

Promise: no restore, reported or not, gives a URI a second body.
Trigger: the origins are once restarted with another spelling of the same `--config` path, here through a symbolic link. They
acknowledge parts, are backed up, and acknowledge more. The whole cluster is then stopped, the backups are copied back, and
it starts with the first spelling. No machine reboots. `--control` uses one spelling throughout.
Expected: no `Location` after the restore equals an earlier one, and no earlier URI returns other bytes.
"""

import asyncio
import shutil
from pathlib import Path

from support.client import require_success
from support.cluster import Cluster, empty_caches
from support.environment import IS_CONTROL
from support.runner import run_case
from support.writers import PartWriter


async def start_origins(cluster, directory: Path) -> None:
    for name in cluster.origins:
        cluster.start_node(name, directory / cluster.get_config_path(name).relative_to(cluster.directory))
    if not await cluster.wait_until_ready(cluster.origins, 20):
        raise RuntimeError("the origins are not ready 20 s after their start")


async def run_scenario(cluster) -> None:
    link = cluster.directory / "current"
    link.symlink_to(cluster.directory)
    for name in cluster.origins:
        cluster.kill_node(name)
    await start_origins(cluster, cluster.directory if IS_CONTROL else link)
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(12, 1000), "the batch before the backup")
    await asyncio.sleep(1)
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "backup" / name)
    require_success(await stream.post_batch(12, 1000), "the batch after the backup")
    for path, body in stream.bodies.items():
        if require_success(await cluster.fetch_from_edge("edge-1", path), path).body != body:
            raise RuntimeError(f"{path} has other bytes before the restore")

    for name in cluster.names:
        cluster.kill_node(name)
        cluster.wipe_disk(name)
    for name in cluster.origins:
        shutil.copytree(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    await start_origins(cluster, cluster.directory)
    await empty_caches(cluster)
    previous_bodies, stream.bodies = stream.bodies, {}
    track = (await stream.fetch_state())["tracks"][0]
    stream.positions["v0"] = 6 * track["next_msn"] + track["next_part"]
    require_success(await stream.post_batch(12, 1000), "the batch after the restore")
    if reused_paths := sorted(stream.bodies.keys() & previous_bodies.keys()):
        cluster.add_violation(
            "reuse", f"{len(reused_paths)} of 12 new parts have an earlier URI, such as {reused_paths[0]}"
        )
    for path, body in previous_bodies.items():
        response = await cluster.fetch_from_edge("edge-1", path)
        if response.is_success and response.body != body:
            cluster.add_violation("bytes", f"{path} now returns other bytes")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
