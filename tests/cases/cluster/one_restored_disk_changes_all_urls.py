"""One origin's volume is restored from a snapshot and reported as docs/origin.md says, and every viewer gets 404.

Promise: one old or `restored` disk loses nothing and changes no URL.
Trigger: origin-2 is stopped, its `data_dir` is replaced by an older copy, the file `restored` is created before the start,
and the origin is started. Its machine does not reboot, so its position file remains. The other two origins run throughout.
`--control` leaves the file `restored` out.
Expected: the stream keeps its epoch, and a playing viewer's media playlist still gets 200 and grows.
"""

import asyncio
import shutil

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import PartWriter

ORIGIN = "origin-2"


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    data_directory, backup = cluster.get_data_directory(ORIGIN), cluster.directory / "backup"
    cluster.pause_node(ORIGIN)
    shutil.copytree(data_directory, backup)
    cluster.resume_node(ORIGIN)
    require_success(await stream.post_batch(12, 1000), "the second batch")
    playlist_path = stream.get_track_path() + "live.m3u8"
    require_success(await cluster.fetch_from_edge("edge-1", playlist_path), "the playlist before the restore")
    cluster.kill_node(ORIGIN)
    cluster.wipe_disk(ORIGIN)
    shutil.copytree(backup, data_directory)
    if not IS_CONTROL:
        (data_directory / "restored").touch()
    cluster.start_node(ORIGIN)
    if not await cluster.wait_until_ready(cluster.origins, 20):
        raise RuntimeError(f"{ORIGIN} is not ready 20 s after the restore")
    await asyncio.sleep(3)
    require_success(await stream.post_batch(6, 1000), "the batch after the restore")
    epoch = (await stream.fetch_state())["epoch"]
    response = await cluster.fetch_from_edge("edge-1", playlist_path)
    log_event(f"epoch {stream.epoch} -> {epoch}; {playlist_path}: {response.describe()}")
    if epoch != stream.epoch or response.status == 404:
        cluster.add_violation("epoch", f"one restored disk changed the epoch, and the playlist gets {response.status}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
