"""A copy of running origins loses parts that were acknowledged before it began, and its restore reports nothing.

Promise (docs/recovery.md): a copy of `log/` is usable if it takes less time than 16 snapshots, and a restore loses only
the parts that were acknowledged after the backups.
Trigger: each origin writes one snapshot after its snapshot files were copied or listed, and before `log.v3` is copied.
tar and cp use the directory's order, and rsync lists `log/` before it reads a file. All three copies are restored.
`kind=young` does that before a cluster's first snapshot. `--control` copies `log.v3` first.
Expected: the stream has every segment that was acknowledged before the copy.
"""

import asyncio
import json
import os
import shutil

from support.cluster import Cluster, run_command
from support.environment import IS_CONTROL, get_option, log_event, require_condition
from support.procedures import find_position_file
from support.runner import run_case
from support.writers import PartWriter


def list_snapshots(cluster, name: str) -> set[str]:
    return {path.name for path in cluster.get_data_directory(name).glob("log/snapshot-*")}


async def publish_until_snapshot(cluster, writer: PartWriter) -> None:
    previous = {name: list_snapshots(cluster, name) for name in cluster.origins}
    while any(list_snapshots(cluster, name) == names for name, names in previous.items()):
        require_condition((await writer.post_batch(24, 100)).is_success, "a batch was refused")
        await asyncio.sleep(0.02)
    await asyncio.sleep(1)


async def run_scenario(cluster) -> None:
    writer, backup_directory = await PartWriter(cluster).create_stream(), cluster.directory / "backup"
    if get_option("kind", "") != "young":
        await publish_until_snapshot(cluster, writer)
    await writer.post_batch(180, 100)
    await asyncio.sleep(1)
    expected_count = writer.positions["v0"] // 6
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), backup_directory / name)
    await publish_until_snapshot(cluster, writer)
    for name in cluster.origins:
        if not IS_CONTROL:
            shutil.copy2(cluster.get_data_directory(name) / "log/log.v3", backup_directory / name / "log")
    for name in cluster.origins:
        position_path = find_position_file(cluster, name)
        cluster.kill_node(name)
        os.remove(position_path)
    for name in cluster.origins:
        cluster.wipe_disk(name)
        shutil.copytree(backup_directory / name, cluster.get_data_directory(name))
        cluster.start_node(name)
    if not await cluster.wait_until_ready(cluster.names):
        await run_command(cluster, "recover", "--accept-data-loss")
    await run_command(cluster, "status", "--check-nodes")
    response = await writer.send_request("GET", timeout_s=5)
    segment_count = json.loads(response.body)["tracks"][0]["next_msn"] if response.is_success else 0
    log_event(f"{expected_count} segments were acknowledged before the copy, and {segment_count} are restored")
    if segment_count < expected_count:
        cluster.add_violation("loss", f"the restore lacks {expected_count - segment_count} of those segments")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(1, 1, settings="[origin]\nsnapshot_log_bytes = 65536", has_proxies=False))
