"""A part file that cannot be opened is never replaced, while the origin stays ready. Later faults then lose parts.

Promises: OR-7, "a read fails: the copy is replaced from a peer too", OR-10 (ready means that every committed
part is held), and P4a (losses come one at a time, and repair starts by itself).
Trigger: `open` of origin-1's sealed part file fails with an error other than ENOENT, as it does for a damaged inode
(EIO, EUCLEAN) or a wrong owner (EACCES). The script needs no root for that: it replaces the file by a symbolic link
to itself (ELOOP). 30 s later, which is two passes of the scrub, the same happens on origin-2. 30 s after that, with
all three ready, origin-3 is replaced by an empty disk.
Expected: each origin replaces its unreadable copies or stops being ready, and no acknowledged part is lost.
--control removes the file in place of making it unopenable.
"""

import asyncio

from audit_support import empty_caches, log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, require_success


async def run_scenario(cluster) -> None:
    stream = await Stream(cluster, "final").create()
    # 120 MB seal the first file, and displace its parts from the origins' memory caches.
    for _ in range(12):
        require_success(await stream.post_batch(10, 1_000_000), "batch upload")
    await asyncio.sleep(1)
    for name in cluster.origins[:2]:
        path = max((cluster.get_data_directory(name) / "parts").glob("*.parts"), key=lambda path: path.stat().st_size)
        repaired_before = (await cluster.get_metrics(name))["origin_repaired_parts_total"]
        path.unlink()
        if not IS_CONTROL:
            path.symlink_to(path.name)

        async def is_repaired() -> bool:
            return (await cluster.get_metrics(name))["origin_repaired_parts_total"] >= repaired_before + 60

        was_repaired = await wait_until(is_repaired, 30)
        await asyncio.sleep(3)
        metrics, is_ready = await cluster.get_metrics(name), await cluster.is_ready(name)
        message = (
            f"{name}: failed reads {metrics['origin_corrupt_parts_total']:.0f}, missing {metrics['origin_missing_parts']:.0f}, "
            f"repaired {metrics['origin_repaired_parts_total'] - repaired_before:.0f}, ready {is_ready}"
        )
        log_event(message)
        if not is_ready:
            return  # The operator is told not to stop another origin.
        if not was_repaired:
            cluster.add_violation("repair", message)
    cluster.restart_nodes(["origin-3"], wipe=True)
    await cluster.wait_until_ready(cluster.origins, 5)
    await empty_caches(cluster)
    limit = asyncio.Semaphore(8)

    async def is_lost(location: str, body: bytes) -> bool:
        async with limit:
            for _ in range(2):
                if (await cluster.fetch_from_edge("edge-1", location, timeout_s=3)).body == body:
                    return False
            return True

    if lost_count := sum(await asyncio.gather(*(is_lost(*item) for item in stream.bodies.items()))):
        cluster.add_violation("lost", f"{lost_count} of {len(stream.bodies)} acknowledged parts are not fetchable")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
