"""An origin with an old disk answers shields before it has caught up, and a deleted stream is served again.

Promise: "A node that comes back with an old or empty disk catches up before it votes or answers"; P2d.
Trigger: after a backup of origin-1, the ended stream `final` is deleted and created again, and `next` is created.
origin-1 is restored and cannot reach its peers. A restarted shield reaches only origin-1. The edge restarts.
`--control` restarts origin-1 with its current disk, and `--reboot` removes its position file.
Expected: no 200 for the deleted stream, and no 404 for an acknowledged part.
"""

from audit_support import *
from origin_support import *


async def run_scenario(cluster) -> None:
    deleted = await Stream(cluster, "final").create()
    require_success(await deleted.post_batch(12, 1000), "the batch")
    require_success(await deleted.send_request("POST", "/end"), "the end")
    await asyncio.sleep(1)
    shutil.copytree(cluster.get_data_directory("origin-1"), cluster.directory / "backup")
    require_success(await deleted.send_request("DELETE", ""), "the deletion")
    streams = [await Stream(cluster, name).create() for name in ("final", "next")]
    for stream in streams:
        require_success(await stream.post_batch(12, 1000), "the batch")
    await asyncio.sleep(1)
    position_files = list_position_files(cluster, "origin-1") if "--reboot" in sys.argv else []
    cluster.kill_node("origin-1")
    for path in position_files:
        os.remove(path)
    if not IS_CONTROL:
        cluster.wipe_disk("origin-1")
        shutil.copytree(cluster.directory / "backup", cluster.get_data_directory("origin-1"))
    cluster.set_links(["origin-1", *cluster.shields], cluster.origins[1:], LINK_RESET)
    cluster.restart_nodes(["origin-1", *cluster.shields, *cluster.edges])
    await asyncio.sleep(3)
    expectations = [(deleted.get_track_path() + name, 200) for name in ("live.m3u8", "p0.m4s")]
    expectations += [(stream.get_track_path() + "p0.m4s", 404) for stream in streams]
    expectations += [("/live/final/master.m3u8", 404), ("/live/next/master.m3u8", 404)]
    for path, wrong_status in expectations:
        response = await cluster.fetch_from_edge("edge-1", path)
        is_wrong = response.status == wrong_status or (response.is_success and deleted.epoch.encode() in response.body)
        message = f"{path}: {response.describe()}"
        cluster.add_violation("stale", message) if is_wrong else log_event(message)


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
