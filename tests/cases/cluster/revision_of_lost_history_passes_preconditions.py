"""After a second restore from one backup, a delayed request of the abandoned history deletes a later stream of its name.

Promise: a request never takes effect on a later stream of the same name, and any revision from before a forced recovery
gets 503 `stale_request` (docs/ingest-api.md).
Trigger: all origins are restored from backups. The operator sends a `DELETE` with the current revision, which is delayed. The origins
are restored from the same backups again, the stream is deleted and created again, and the delayed `DELETE` arrives.
Expected: the delayed request is refused, and the new stream's parts stay.
--control: the second restore is from backups that were made after the first.
"""

import asyncio
import shutil

from support.client import require_success
from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import PartWriter


def copy_disks(cluster) -> None:
    shutil.rmtree(cluster.directory / "backup", ignore_errors=True)
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "backup" / name)


async def restore_disks(cluster) -> None:
    for name in cluster.origins:
        cluster.kill_node(name, is_quiet=True)
    for name in cluster.origins:
        cluster.wipe_disk(name)
        shutil.copytree(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    for name in cluster.origins:
        cluster.start_node(name)
    if not await cluster.wait_until_ready(cluster.origins, 30):
        raise RuntimeError("the origins are not ready after the restore")
    await asyncio.sleep(3)


async def append_parts(stream: PartWriter, part_count: int) -> int:
    """Returns the revision after the parts."""
    track = (await stream.fetch_state())["tracks"][0]
    stream.positions["v0"] = 6 * track["next_msn"] + track["next_part"]
    response = require_success(await stream.post_batch(part_count, 100), "a batch")
    await asyncio.sleep(1)
    return int(response.headers["livetier-revision"])


async def run_scenario(cluster) -> None:
    stream = await PartWriter(cluster, "final").create_stream()
    await append_parts(stream, 12)
    copy_disks(cluster)
    await append_parts(stream, 12)
    await restore_disks(cluster)
    await append_parts(stream, 12)
    if IS_CONTROL:
        copy_disks(cluster)
    delayed_revision = await append_parts(stream, 120)
    await restore_disks(cluster)
    require_success(await stream.send_request("DELETE", ""), "the deletion")
    stream = await PartWriter(cluster, "final").create_stream()
    revision = await append_parts(stream, 12)
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}", "Livetier-Revision": delayed_revision}
    response = await cluster.send_once(
        cluster.ports["origin-1"] + 1, "/v1/streams/final", method="DELETE", headers=headers
    )
    log_event(f"the DELETE with revision {delayed_revision} at revision {revision}: {response.describe()}")
    if (await stream.send_request("GET", "")).status == 404:
        cluster.add_violation("lost stream", "a request from before the restore has deleted a stream created after it")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
