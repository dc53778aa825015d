"""P5a, OP-17: a shield whose window fits its disk fetches each part once.

Trigger: two streams fill `shield.disk_mib`, and the one with 90% of the bytes is deleted. 130 s later, 12 parts are published,
the memory caches are evicted, and the parts are requested again.
Expected: no second origin fetch. --control stops below the limit.
"""

import asyncio

from audit_support import Cluster, log_event, run_audit, wait_until
from origin_support import IS_CONTROL, Stream, require_success


async def measure_disk(cluster: Cluster) -> float:
    return (await cluster.get_metrics("shield-1"))["shield_disk_bytes"]


async def run_scenario(cluster: Cluster) -> None:
    large_stream, small_stream = await Stream(cluster, "large").create(), await Stream(cluster, "small").create()
    for _ in range(60 if IS_CONTROL else 100):
        require_success(await large_stream.put_part(180_000), "upload")
        require_success(await small_stream.put_part(20_000), "upload")
        await asyncio.sleep(0.08)
    require_success(await large_stream.send_request("DELETE", ""), "deletion")
    previous_bytes = await measure_disk(cluster)

    async def has_space_returned() -> bool:
        return await measure_disk(cluster) < previous_bytes / 2

    await wait_until(has_space_returned, 130)
    log_event(f"shield_disk_bytes: {previous_bytes:.0f} at the deletion, {await measure_disk(cluster):.0f} now")
    locations = []
    for _ in range(12):
        locations.append(require_success(await small_stream.put_part(20_000), "upload").headers["location"])
        await asyncio.sleep(0.3)
    previous_count = (await cluster.count_origin_fetches())["shield-1"]
    for name in cluster.shields + cluster.edges:
        await cluster.send_once(
            cluster.ports[name] + 4,
            "/v1/cache/evict",
            method="POST",
            headers={"Authorization": f"Bearer {cluster.tokens['admin']}"},
        )
    for location in locations:
        require_success(await cluster.fetch_from_edge("edge-1", location), "download")
    if fetch_count := (await cluster.count_origin_fetches())["shield-1"] - previous_count:
        cluster.add_violation(
            "refetch", f"{fetch_count} of {len(locations)} new parts were fetched from an origin again"
        )


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=1, edge_count=1, settings="[shield]\ndisk_mib = 16\n")
