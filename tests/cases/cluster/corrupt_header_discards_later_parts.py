"""P4a, OR-7, OR-8: the scrub replaces a corrupt copy, and acknowledged parts survive a restart of all origins with one disk lost.

Trigger: one 4 KiB sector that contains a part's header becomes zeros in the open part file of origin-1. The scrub finds the damage,
the parts are repaired, and all origins are ready. The same then happens to another sector at origin-2. Later all origins restart,
origin-3 with an empty disk.
Expected: every part is fetchable. --control damages sectors that contain no header.
"""

import asyncio

from audit_support import Cluster, empty_caches, log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, require_success
from storeleads_support import count_unfetchable_parts, list_part_files

PART_COUNT, PART_BYTES, HEADER_BYTES, SECTOR_BYTES = 60, 20_000, 20, 4096


async def damage_sector(cluster: Cluster, origin: str, part_index: int) -> None:
    """Returns when `origin` has repaired what its scrub found."""

    async def count_repairs() -> float:
        return (await cluster.get_metrics(origin))["origin_repaired_parts_total"]

    async def has_repaired() -> bool:
        return await count_repairs() > previous_count

    previous_count = await count_repairs()
    offset = part_index * (HEADER_BYTES + PART_BYTES) + PART_BYTES // 2 * IS_CONTROL
    with list_part_files(cluster, origin)[0].open("r+b") as file:
        file.seek(offset - offset % SECTOR_BYTES)
        file.write(bytes(SECTOR_BYTES))
    assert await wait_until(has_repaired, 30), f"{origin} has repaired nothing after 30 s"
    await asyncio.sleep(3)
    assert await cluster.wait_until_ready(cluster.origins), "the origins are not ready after the repair"
    log_event(f"{origin} repaired {await count_repairs() - previous_count:.0f} parts, and all origins are ready")


async def run_scenario(cluster: Cluster) -> None:
    stream = await Stream(cluster, "final").create()
    require_success(await stream.post_batch(PART_COUNT, PART_BYTES), "batch upload")
    await asyncio.sleep(1)
    await damage_sector(cluster, "origin-1", 2)
    await damage_sector(cluster, "origin-2", 5)
    for origin in cluster.origins:
        cluster.kill_node(origin)
    cluster.wipe_disk("origin-3")
    cluster.restart_nodes(cluster.origins)
    log_event(f"all origins are ready after the restart: {await cluster.wait_until_ready(cluster.origins)}")
    await empty_caches(cluster)
    if failure_count := await count_unfetchable_parts(cluster, stream.bodies):
        cluster.add_violation("lost", f"{failure_count} of {PART_COUNT} acknowledged parts are not fetchable")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1)
