"""RL-9: a shield with a failed or lagging disk warns.

Trigger: disk reads of the shield that the edge prefers take --delay-ms (default: they hang). The other shield and all origins are healthy and have
every part. Viewers request 2 segments a second that are in no memory cache.
Expected: its status has a warning, and each segment arrives within the 3 s that P4a allows. --control leaves the disk fault out.
"""

import argparse
import asyncio
import json

from audit_support import Cluster, log_event, run_audit
from disk_stall_support import fetch_old_segments, install_fault_library, start_disk_fault
from origin_support import Stream, require_success

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--delay-ms", type=int, default=600_000)
parser.add_argument("--segments-per-s", type=float, default=2)
ARGUMENTS = parser.parse_args()
SEGMENT_COUNT = 400


async def evict_caches(cluster: Cluster, names: list[str]) -> None:
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    for name in names:
        require_success(
            await cluster.send_once(cluster.ports[name] + 4, "/v1/cache/evict", method="POST", headers=headers),
            "eviction",
        )


async def count_disk_reads(cluster: Cluster) -> dict[str, float]:
    return {shield: (await cluster.get_metrics(shield))["shield_disk_reads_total"] for shield in cluster.shields}


async def run_scenario(cluster: Cluster) -> None:
    install_fault_library(cluster, cluster.shields)
    await cluster.start()
    stream = await Stream(cluster, "history").create()
    for _ in range(11):
        require_success(await stream.post_batch(240, 5000), "batch upload")
    # Each shield stores the window on its disk, as it does when the stream is published in real time.
    for paused_shield in cluster.shields:
        cluster.pause_node(paused_shield)
        await asyncio.sleep(1)
        await fetch_old_segments(cluster, stream, "edge-1", range(SEGMENT_COUNT), 150)
        cluster.resume_node(paused_shield)
        await evict_caches(cluster, cluster.edges)
        await asyncio.sleep(2)
    await asyncio.sleep(3)
    await evict_caches(cluster, cluster.shields + cluster.edges)
    previous_counts = await count_disk_reads(cluster)
    await fetch_old_segments(cluster, stream, "edge-1", range(10), 10)
    counts = await count_disk_reads(cluster)
    shield = max(cluster.shields, key=lambda name: counts[name] - previous_counts[name])
    if not ARGUMENTS.control:
        start_disk_fault(cluster, shield, "r", ARGUMENTS.delay_ms, "/data/")
    results = await fetch_old_segments(
        cluster,
        stream,
        "edge-1",
        range(10, min(SEGMENT_COUNT, 10 + int(25 * ARGUMENTS.segments_per_s))),
        ARGUMENTS.segments_per_s,
    )
    status = json.loads((await cluster.send_once(cluster.ports[shield] + 4, "/v1/status")).body)
    log_event(f"{shield}: ready={await cluster.is_ready(shield)} warnings={status.get('warnings')}")
    log_event(f"{sum(result.attempt_count > 1 for result in results)} of {len(results)} first requests failed")
    if not ARGUMENTS.control and not status.get("warnings"):
        error_count = (await cluster.get_metrics(shield))["shield_disk_errors_total"]
        cluster.add_violation("no warning", f"{shield} has no warning after {error_count:.0f} failed disk reads")
    if failure_count := sum(not result.is_delivered for result in results):
        cluster.add_violation(
            "unfetchable",
            f"{failure_count} of {len(results)} segments were refused for over 3 s while the disk of {shield} was slow",
        )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
