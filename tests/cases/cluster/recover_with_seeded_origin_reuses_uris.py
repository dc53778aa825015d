"""`recover` keeps the epoch although parts are lost, if the second origin's disk is a copy of the survivor's.

Promise: `recover --help`: "If any may be lost, each live stream continues under new URIs"; P1a, P1c (O20).
Trigger: origin-1 is down while 12 parts are acknowledged. The other two machines are lost. The new origin-2 gets a
copy of the survivor's data_dir. After `recover`, an encoder uploads 18 parts, and then the shields reconnect.
`--control` starts origin-2 with an empty data_dir.
Expected: no URI is acknowledged twice, and the edge returns the bytes of the new parts.
"""

from audit_support import *
from origin_support import *


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(12, 1000), "the first batch")
    await asyncio.sleep(1)
    cluster.kill_node("origin-1")
    require_success(await stream.post_batch(12, 1000), "the second batch")
    await asyncio.sleep(1)
    for path in stream.bodies:
        require_success(await cluster.fetch_from_edge("edge-1", path), path)
    links = list(map(os.path.realpath, Path(f"/proc/{cluster.processes['origin-2'].pid}/fd").iterdir()))
    for name in cluster.origins[1:]:
        cluster.kill_node(name)
        cluster.wipe_disk(name)
    for link in links:
        if link.startswith("/dev/shm/livetier-"):
            os.remove(link)  # A new machine has no position file.
    if not IS_CONTROL:
        shutil.copytree(cluster.get_data_directory("origin-1"), cluster.get_data_directory("origin-2"))
    cluster.set_links(cluster.shields, cluster.origins, LINK_RESET)
    cluster.restart_nodes(cluster.origins[:2])
    await asyncio.sleep(2)
    command = [BINARY, "recover", "--config", "livetier.toml", "--accept-data-loss"]
    subprocess.run(command, cwd=cluster.directory, check=True, timeout=40)
    previous_bodies, stream.bodies, stream.positions["v0"] = stream.bodies, {}, 12
    for _ in range(18):
        require_success(await stream.put_part(1000), "an upload after the recovery")
    cluster.set_links(cluster.shields, cluster.origins)
    await asyncio.sleep(4)
    if reused_count := len(stream.bodies.keys() & previous_bodies.keys()):
        cluster.add_violation("reuse", f"{reused_count} of 18 new parts have the URI of other bytes")
    for path, body in stream.bodies.items():
        check_media(cluster, "edge-1", path, await cluster.fetch_from_edge("edge-1", path), body)


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
