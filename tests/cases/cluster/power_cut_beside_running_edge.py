"""A power cut of the origins and the shield must keep the playlist URLs while an edge runs.

Trigger: the origins and the shield lose power for 10 s. The shield starts 8 s after the origins, and must pass the edge's
prefix of the log on to them. With `--chmod`, the files of the origins get another mode while they are down.
Expected: the stream keeps its epoch, and its playlist gets 200.
"""

import asyncio
import os
import subprocess
import sys

from support.client import require_success
from support.cluster import Cluster
from support.environment import log_event
from support.procedures import list_position_files
from support.runner import run_case
from support.writers import PartWriter


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    path = stream.get_track_path() + "live.m3u8"
    require_success(await cluster.fetch_from_edge("edge-1", path), "the playlist")
    position_files = [path for name in cluster.origins for path in list_position_files(cluster, name)]
    for name in [*cluster.origins, "shield-1"]:
        cluster.kill_node(name, is_quiet=True)
    for position_file in position_files:
        os.remove(position_file)
    await asyncio.sleep(10)
    if "--chmod" in sys.argv:
        subprocess.run(["chmod", "-R", "g+r", *map(cluster.get_data_directory, cluster.origins)], check=True)
    for name in cluster.origins:
        cluster.start_node(name)
    await asyncio.sleep(8)
    cluster.start_node("shield-1")
    await asyncio.sleep(8)
    require_success(await stream.post_batch(6, 1000), "the second batch")
    epoch = (await stream.fetch_state())["epoch"]
    response = await cluster.fetch_from_edge("edge-1", path)
    log_event(f"epoch {stream.epoch} -> {epoch}; {response.describe()}")
    if epoch != stream.epoch or not response.is_success:
        cluster.add_violation("epoch", f"the playlist gets {response.status}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
