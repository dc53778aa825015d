"""An origin that boots with its disk after `livetier recover` overwrites parts that were acknowledged since (C2).

Promises: P1c (one value), P4a (window) and OP-14 (`recover` loses only what only the lost disks held).
Trigger: origin-2 is down while the other two pass through several terms. Then origin-3 goes down and
origin-1 loses its disk. origin-1 and origin-2 start, the operator runs `recover --accept-data-loss`, and 12 new
parts are acknowledged. origin-3 then boots with its disk, as systemd makes it do. A node that exits is restarted,
as the systemd unit does, and origin-1 and origin-2 are restarted once, one at a time, if ingest does not work.
Expected: origin-3 is refused or refilled, ingest continues, and the 12 parts keep their bytes.
--control empties the disk of origin-3 before it boots.
"""

import asyncio
import json
import subprocess

from audit_support import BINARY, empty_caches, get_time, log_event, run_audit
from origin_support import IS_CONTROL, Stream, require_success, send_ingest


async def put_parts(stream: Stream, count: int) -> None:
    for _ in range(count):
        require_success(await stream.put_part(5000), "part upload")


async def restart_exited_origins(cluster, duration_s: float) -> None:
    deadline = get_time() + duration_s
    while get_time() < deadline:
        for name in cluster.origins[:2]:
            if (status := cluster.processes[name].poll()) is not None:
                cluster.add_violation("crash", f"{name} exited with status {status}")
                cluster.start_node(name)
        await asyncio.sleep(0.2)


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    await put_parts(stream, 6)
    await asyncio.sleep(0.5)
    cluster.kill_node("origin-2")
    stream.origins = ["origin-1", "origin-3"]
    for _ in range(6):
        follower = "origin-3" if await cluster.find_leader() == "origin-1" else "origin-1"
        cluster.pause_node(follower)
        await asyncio.sleep(0.6)
        cluster.resume_node(follower)
        await put_parts(stream, 2)
        await asyncio.sleep(0.2)
    cluster.kill_node("origin-3")
    cluster.restart_nodes(["origin-1"], wipe=True)
    cluster.start_node("origin-2")
    await asyncio.sleep(1.5)
    command = [BINARY, "recover", "--config", "livetier.toml", "--accept-data-loss"]
    await asyncio.to_thread(subprocess.run, command, cwd=cluster.directory, check=True, capture_output=True, timeout=30)

    after = await Stream(cluster, "after", origins=["origin-1", "origin-2"]).create()
    await put_parts(after, 12)
    log_event(f"{len(after.bodies)} parts of stream `after` are acknowledged after the recovery")
    if IS_CONTROL:
        cluster.wipe_disk("origin-3")
    cluster.start_node("origin-3")
    await restart_exited_origins(cluster, 4)
    response = await after.put_part(5000, timeout_s=4)
    log_event(f"upload after origin-3 booted: {response.describe()}")
    if not response.is_success:
        cluster.add_violation("ingest", f"upload after origin-3 booted: {response.describe()}")
        for name in cluster.origins[:2]:
            cluster.restart_nodes([name])
            await restart_exited_origins(cluster, 3)
    for name in cluster.origins[:2]:
        response = await send_ingest(cluster, name, "GET", "/v1/streams/after")
        log_event(f"{name}: GET /v1/streams/after: {response.describe()}")
        if response.status == 404 or (response.is_success and json.loads(response.body)["tracks"][0]["next_msn"] < 2):
            cluster.add_violation("lost", f"{name} no longer has the stream `after`: {response.describe()}")
    await empty_caches(cluster)
    lost_count = 0
    for location, body in after.bodies.items():
        lost_count += (await cluster.fetch_from_edge("edge-1", location, timeout_s=2)).body != body
    if lost_count:
        cluster.add_violation(
            "lost",
            f"{lost_count} of {len(after.bodies)} parts that were acknowledged after the recovery are not fetchable",
        )
    if cluster.processes["origin-3"].poll() is not None:
        del cluster.processes["origin-3"]  # An exit of the stale origin is a valid refusal.


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
