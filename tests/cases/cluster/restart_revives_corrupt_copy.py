"""A restart makes an origin use a corrupt copy again, and forget the good copy that had replaced it.

Promises: OR-7 ("the read or the scrub that finds a corrupt part has it replaced from a peer"), and P4a (faults come
one at a time, each repaired before the next).
Trigger: origin-1 and origin-2 have each repaired some parts earlier, so their file for repairs is older than the file
for live parts. Bytes of a sealed file are corrupted on origin-1, and the scrub repairs them. Then the same happens on
origin-2. Both are restarted, one at a time, and origin-3 is replaced by an empty disk, each after all were ready.
Expected: no acknowledged part is lost, since origin-1 and origin-2 have reported the parts as repaired.
--control omits the two restarts.
"""

import asyncio

from audit_support import empty_caches, log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, require_success


async def restart_origin(cluster, name: str, wipe=False) -> None:
    cluster.restart_nodes([name], wipe)
    if not await cluster.wait_until_ready(cluster.origins, 15):
        log_event(f"the origins are not ready 15 s after the restart of {name}")


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(6, 1000), "batch upload")
    for name in cluster.origins[:2]:
        await restart_origin(cluster, name, wipe=True)
    # 120 MB seal a file, and displace its parts from the origins' memory caches.
    for _ in range(12):
        require_success(await stream.post_batch(10, 1_000_000), "batch upload")
    await asyncio.sleep(1)
    for name in cluster.origins[:2]:
        path = max((cluster.get_data_directory(name) / "parts").glob("*.parts"), key=lambda path: path.stat().st_size)
        repaired_before = (await cluster.get_metrics(name))["origin_repaired_parts_total"]
        with open(path, "r+b") as file:
            for offset in range(500_000, 3_000_000, 1_000_000):
                file.seek(offset)
                file.write(bytes(4096))

        async def is_repaired() -> bool:
            return (await cluster.get_metrics(name))["origin_repaired_parts_total"] >= repaired_before + 3

        if not await wait_until(is_repaired, 40):
            raise RuntimeError(f"{name} has not repaired the 3 corrupt parts after 40 s")
        log_event(f"{name} has repaired 3 corrupt parts of {path.name}")
    for name in [] if IS_CONTROL else cluster.origins[:2]:
        await restart_origin(cluster, name)
    await restart_origin(cluster, "origin-3", wipe=True)
    await empty_caches(cluster)
    lost_count = 0
    for location, body in stream.bodies.items():
        for _ in range(3):
            if (await cluster.fetch_from_edge("edge-1", location, timeout_s=3)).body == body:
                break
            await asyncio.sleep(1)
        else:
            lost_count += 1
    if lost_count:
        counts = [(await cluster.get_metrics(name))["origin_lost_parts"] for name in cluster.origins]
        cluster.add_violation(
            "lost",
            f"{lost_count} of {len(stream.bodies)} acknowledged parts are not fetchable; origin_lost_parts={counts}",
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
