"""An origin that a recovery has left out returns without a restart, and frees no disk space for as long as the backups are old.

Promise: a left-out origin may return with its disk, and space is reclaimed within a minute.
Trigger: origin-3 has last started 75 s after a backup of the other two. It is paused, they are restored from that backup, and
the operator recovers. origin-3 resumes and catches up. A stream of 24 MB is then written and deleted. `--control` leaves out the
restart of origin-3, so that its process is older than the backup.
Expected: within 65 s of the deletion, every origin has freed the space.
"""

import asyncio
import shutil

from support.client import require_success
from support.cluster import Cluster
from support.deployment import CONFIG_ARGUMENTS
from support.environment import IS_CONTROL, get_time, log_event, wait_until
from support.procedures import measure_part_files
from support.runner import run_case
from support.writers import PartWriter

RESTORED_ORIGINS = ["origin-1", "origin-2"]
BACKUP_AGE_S = 75


async def run_scenario(cluster) -> None:
    await asyncio.sleep(1)
    for name in RESTORED_ORIGINS:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "backup" / name)
    await asyncio.sleep(BACKUP_AGE_S)
    cluster.restart_nodes([] if IS_CONTROL else ["origin-3"])
    if not await cluster.wait_until_ready(cluster.origins):
        raise RuntimeError("origin-3 is not ready after its restart")
    await asyncio.sleep(1)
    cluster.pause_node("origin-3")
    for name in RESTORED_ORIGINS:
        cluster.kill_node(name)
        cluster.wipe_disk(name)
        shutil.copytree(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    for name in RESTORED_ORIGINS:
        cluster.start_node(name)
    cluster.run_command("recover", "--accept-data-loss", *CONFIG_ARGUMENTS)
    cluster.resume_node("origin-3")
    await asyncio.sleep(2)
    if not await cluster.wait_until_ready(cluster.origins):
        raise RuntimeError("origin-3 is not ready after its return")

    stream = await PartWriter(cluster, "final").create_stream()
    for _ in range(4):
        require_success(await stream.post_batch(6, 1_000_000), "a batch")
    await asyncio.sleep(1)
    require_success(await stream.send_request("DELETE", ""), "the deletion")
    deleted_at = get_time()
    is_freed = await wait_until(lambda: all(measure_part_files(cluster, name) < 1e6 for name in cluster.origins), 65)
    sizes = {name: measure_part_files(cluster, name) for name in cluster.origins}
    log_event(f"bytes {get_time() - deleted_at:.0f} s after the deletion: {sizes}")
    if not is_freed:
        cluster.add_violation("space", f"65 s after the deletion, the part files have {sizes} bytes")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
