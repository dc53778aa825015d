"""All shields and edges of a distant region restart, while the origins hold many streams.

Usage: cold_region_history.py [STREAM_COUNT] [ONE_WAY_MS]
Once the caches report ready, an acknowledged part of any stream must be fetchable within 3 s (P4a).
"""

import asyncio
import random
import sys

from audit_support import *


async def measure_rewind(publisher) -> float:
    cluster, upload, started_at = publisher.cluster, publisher.uploads["v5"][0], get_time()
    while not check_media(
        cluster,
        "edge-1",
        upload.location,
        response := await cluster.fetch_from_edge("edge-1", upload.location),
        upload.body,
    ):
        if get_time() > started_at + 60:
            break
        refusal = response.describe()
        await asyncio.sleep(0.3)
    if get_time() - started_at > 3:
        cluster.add_violation(
            "slow rewind", f"{upload.location} took {get_time() - started_at:.1f} s; before that: {refusal}"
        )
    return round(get_time() - started_at, 1)


async def run_scenario(cluster) -> None:
    stream_count, delay_ms = map(int, sys.argv[1:] + [100, 80][len(sys.argv) - 1 :])
    publishers = [Publisher(cluster, f"stream{index}", 6, part_bytes=100) for index in range(stream_count)]
    for publisher in publishers:
        await publisher.create_stream()
        await publisher.prefill_history(40)
        for clients in publisher.idle_clients.values():
            for client in clients:
                client.close()
    cluster.set_links(cluster.shields, cluster.origins, delay_s=delay_ms / 1000)
    for _ in range(2):
        await empty_caches(cluster)
        log_event(f"ready: {await cluster.wait_until_ready(cluster.names)}")
        cluster.counts["rewinds"] += 5
        log_event(
            f"seconds until the first part: {await asyncio.gather(*map(measure_rewind, random.sample(publishers, 5)))}"
        )


if __name__ == "__main__":
    run_audit(run_scenario)
