"""A shield whose disk reads are slow, but end, makes edges refuse listed segments that other nodes have.

Promise: P3a (`one`), P4a and RL-9 (`lone`).
Trigger: each pread of one shield takes --delay-ms; a part needs two. Viewers request 6 segments a second that are in
no memory cache. With `one`, the second shield is healthy and has every part. With `lone`, it is stopped.
Expected: with `one`, no request is refused. With `lone`, each segment arrives within 3 s of retries, from the origins.
`--control` leaves the disk fault out.
"""

import argparse
import asyncio
import json

from audit_support import Cluster, log_event, run_audit
from disk_stall_support import fetch_old_segments, install_fault_library, start_disk_fault
from origin_support import Stream, require_success

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("mode", choices=["one", "lone"])
parser.add_argument("--control", action="store_true")
parser.add_argument("--delay-ms", type=int, default=500)
ARGUMENTS = parser.parse_args()
SEGMENT_COUNT = 100


async def evict_caches(cluster: Cluster, names: list[str]) -> None:
    headers = {"Authorization": f"Bearer {cluster.tokens['admin']}"}
    for name in names:
        response = await cluster.send_once(cluster.ports[name] + 4, "/v1/cache/evict", method="POST", headers=headers)
        require_success(response, "eviction")


async def run_scenario(cluster: Cluster) -> None:
    install_fault_library(cluster, cluster.shields)
    await cluster.start()
    stream = await Stream(cluster, "history").create()
    for _ in range(4):
        require_success(await stream.post_batch(240, 5000), "batch upload")
    # Each shield stores the window on its disk, as it does when the stream is published in real time.
    for paused_shield in cluster.shields:
        cluster.pause_node(paused_shield)
        await asyncio.sleep(1)
        await fetch_old_segments(cluster, stream, "edge-1", range(SEGMENT_COUNT), 100)
        cluster.resume_node(paused_shield)
        await evict_caches(cluster, cluster.edges)
        await asyncio.sleep(2)
    await evict_caches(cluster, cluster.shields + cluster.edges)
    await fetch_old_segments(cluster, stream, "edge-1", range(10), 10)
    read_counts = {name: (await cluster.get_metrics(name))["shield_disk_reads_total"] for name in cluster.shields}
    other_shield, shield = sorted(cluster.shields, key=read_counts.get)
    if ARGUMENTS.mode == "lone":
        cluster.kill_node(other_shield)
    if not ARGUMENTS.control:
        start_disk_fault(cluster, shield, "r", ARGUMENTS.delay_ms, "/data/")
    results = await fetch_old_segments(cluster, stream, "edge-1", range(10, SEGMENT_COUNT), 6)
    status = json.loads((await cluster.send_once(cluster.ports[shield] + 4, "/v1/status")).body)
    log_event(f"{shield}: ready={await cluster.is_ready(shield)} warnings={status.get('warnings')}")
    refused_count = sum(result.attempt_count > 1 for result in results)
    undelivered_count = sum(not result.is_delivered for result in results)
    message = f"of {len(results)} segments, {refused_count} were refused, and {undelivered_count} for over 3 s"
    log_event(message)
    if refused_count if ARGUMENTS.mode == "one" else undelivered_count:
        cluster.add_violation("refused", message)


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
