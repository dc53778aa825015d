"""All origins are restored from backups on rebooted machines, and an encoder uploads before the first probe.

Usage: restore_after_reboot_reuses_uris.py [PART_COUNT] [--control] [--snapshot]
Promise: P1a and P1c for parts that are acknowledged after the restore (O19, O20).
Trigger: the backups lack 12 parts. The position files are removed, as a reboot does. A restarted encoder reads the
position as soon as an origin answers, and sends its backlog of PART_COUNT parts. Then the shields reconnect.
`--control` keeps the position files. `--snapshot` leaves `log/stamp.v2` in place, with its change time, as the restore
of a volume's snapshot of the last 5 minutes does.
Expected: no URI is acknowledged twice, and the edge returns the bytes of the new parts.
"""

from audit_support import *
from origin_support import *

PART_COUNT = next((int(argument) for argument in sys.argv[1:] if argument.isdigit()), 18)


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    await asyncio.sleep(1)
    for name in cluster.origins:
        shutil.copytree(cluster.get_data_directory(name), cluster.directory / "backup" / name)
    require_success(await stream.post_batch(12, 1000), "the second batch")
    await asyncio.sleep(1)
    for path in stream.bodies:
        require_success(await cluster.fetch_from_edge("edge-1", path), path)
    position_files = [path for name in cluster.origins for path in list_position_files(cluster, name)]
    for name in cluster.origins:
        cluster.kill_node(name)
        data_directory = cluster.get_data_directory(name)
        kept_names = ["stamp.v2"] * ("--snapshot" in sys.argv)
        for path in list(data_directory.rglob("*")):
            if path.is_file() and path.name not in kept_names:
                path.unlink()
        backup = cluster.directory / "backup" / name
        shutil.copytree(backup, data_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns(*kept_names))
    for path in [] if IS_CONTROL else position_files:
        os.remove(path)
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
