"""P4a, OR-4: acknowledged parts stay fetchable when one origin's disk fails or is slow.

Trigger: disk reads of the origin that the only shield prefers take --delay-ms (default: they hang). The other two origins are
healthy and have every part. Viewers request 10 uncached segments a second.
Expected: each segment arrives within the 3 s of retries that P4a allows. --control leaves the disk fault out.
"""

import argparse
import asyncio

from audit_support import (
    Cluster,
    Publisher,
    empty_caches,
    get_time,
    log_event,
    run_audit,
    start_viewers,
    summarize_viewers,
)
from disk_stall_support import fetch_old_segments, install_fault_library, start_disk_fault
from origin_support import Stream, require_success

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--delay-ms", type=int, default=600_000)
parser.add_argument("--calls", choices=["r", "rs"], default="r", help="r: reads, s: fsyncs")
parser.add_argument("--segments-per-s", type=float, default=10)
parser.add_argument("--shield-count", type=int, default=1)
ARGUMENTS = parser.parse_args()


async def count_fetches(cluster: Cluster, origin: str) -> float:
    return sum(
        value
        for key, value in (await cluster.get_metrics(origin)).items()
        if key.startswith("origin_part_fetches_total")
    )


async def run_scenario(cluster: Cluster) -> None:
    install_fault_library(cluster, cluster.origins)
    await cluster.start()
    stream = await Stream(cluster, "history").create()
    for _ in range(8):
        require_success(await stream.post_batch(240, 25_000), "batch upload")
    await cluster.wait_until_ready(cluster.origins)
    # The restart empties the origins' caches of the newest 32 MiB.
    cluster.restart_nodes(cluster.origins)
    await cluster.wait_until_ready(cluster.origins)
    await empty_caches(cluster)
    await asyncio.sleep(2)
    previous_counts = {origin: await count_fetches(cluster, origin) for origin in cluster.origins}
    await fetch_old_segments(cluster, stream, "edge-1", range(10), 10)
    counts = {origin: await count_fetches(cluster, origin) - previous_counts[origin] for origin in cluster.origins}
    origin = max(counts, key=counts.__getitem__)
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    viewers = start_viewers(publisher, ["edge-1"], 3)
    await asyncio.sleep(1)
    if not ARGUMENTS.control:
        start_disk_fault(cluster, origin, ARGUMENTS.calls, ARGUMENTS.delay_ms, "/data/")
    started_at = get_time()
    results = await fetch_old_segments(
        cluster,
        stream,
        "edge-1",
        range(10, min(310, 10 + int(20 * ARGUMENTS.segments_per_s))),
        ARGUMENTS.segments_per_s,
    )
    log_event(
        f"live viewers: {summarize_viewers(viewers, started_at)}; slowest acknowledgement {publisher.get_max_acknowledgement_delay_s():.2f} s"
    )
    log_event(f"ready: { {name: await cluster.is_ready(name) for name in cluster.names} }")
    log_event(f"{sum(result.attempt_count > 1 for result in results)} of {len(results)} first requests failed")
    if failure_count := sum(not result.is_delivered for result in results):
        cluster.add_violation(
            "unfetchable",
            f"{failure_count} of {len(results)} segments were refused for over 3 s while the disk of {origin} was slow",
        )


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, shield_count=ARGUMENTS.shield_count, edge_count=1)
