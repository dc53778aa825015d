"""One volume snapshot and one empty disk beside a lagging third origin give new parts the URIs of lost ones.

Usage: snapshot_beside_lagging_origin_reuses_uris.py [--control]
Promise: P1a and P1c; docs/origin.md names only snapshots under 5 minutes old, or two beside a lagging third.
Trigger: origin-3's process stops. The other two acknowledge 12 more parts and are lost. 305 s later (libfaketime) origin-1
boots from a volume snapshot, origin-2 empty, and origin-3 restarts. An encoder uploads before the shields reconnect.
`--control` also removes the position of origin-3, as a reboot does.
Expected: no URI is acknowledged twice.
"""

import subprocess

from audit_support import *
from origin_support import *

PART_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 18)


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    await asyncio.sleep(1)
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "backup" / name)
    position_files = [list_position_files(cluster, name)[0] for name in cluster.origins]
    cluster.kill_node("origin-3")
    await asyncio.sleep(2)
    require_success(await stream.post_batch(12, 1000), "the second batch")
    await asyncio.sleep(1)
    for path in stream.bodies:
        require_success(await cluster.fetch_from_edge("edge-1", path), path)
    cluster.kill_node("origin-1")
    cluster.kill_node("origin-2")
    data_directory = cluster.get_data_directory("origin-1")
    for path in list(data_directory.rglob("*")):
        if path.is_file() and path.name != "stamp.v2":
            path.unlink()
    backup = cluster.directory / "backup/origin-1"
    shutil.copytree(backup, data_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("stamp.v2"))
    shutil.rmtree(cluster.get_data_directory("origin-2"))
    for path in position_files[: 3 if IS_CONTROL else 2]:
        os.remove(path)
    library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
    os.environ.update(LD_PRELOAD=library, FAKETIME="+305", FAKETIME_DONT_FAKE_MONOTONIC="1", NO_FAKE_STAT="1")
    cluster.set_links(cluster.shields, cluster.origins, LINK_RESET)
    await asyncio.sleep(2)
    for name in cluster.origins:
        cluster.start_node(name)
    previous_bodies, stream.bodies, started_at = stream.bodies, {}, get_time()
    track = json.loads(require_success(await stream.send_request("GET", ""), "stream state").body)["tracks"][0]
    stream.positions["v0"] = 6 * track["next_msn"] + track["next_part"]
    for _ in range(PART_COUNT):
        require_success(await stream.put_part(1000), "an upload after the restore")
    log_event(f"the links return {get_time() - started_at:.2f} s after the origins' start")
    cluster.set_links(cluster.shields, cluster.origins)
    await asyncio.sleep(4)
    if reused_count := len(stream.bodies.keys() & previous_bodies.keys()):
        cluster.add_violation("reuse", f"{reused_count} of {PART_COUNT} new parts have the URI of other bytes")
    for path, body in stream.bodies.items():
        check_media(cluster, "edge-1", path, await cluster.fetch_from_edge("edge-1", path), body)


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
