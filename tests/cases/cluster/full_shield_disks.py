"""Every shield has had a part, but none still holds it, because the disks are full and memory has evicted it.

Usage: full_shield_disks.py [DISK_MIB] [SHIELD_COUNT] [VIEWER_COUNT]
No node has a fault. Each viewer rewinds, requests one segment every 2 s, and follows Retry-After. A segment
must arrive within 3 s (docs/promises.md, P4a). DISK_MIB=1024 is the control, in which the window fits.
"""

import asyncio
import sys

from audit_support import *

DISK_MIB, SHIELD_COUNT, VIEWER_COUNT = map(int, sys.argv[1:] + [16, 2, 8][len(sys.argv) - 1 :])
SEGMENTS_PER_VIEWER = 8


async def play_segments(publisher, first_msn: int, durations_s: list[float]) -> None:
    cluster = publisher.cluster
    for msn in range(first_msn, first_msn + SEGMENTS_PER_VIEWER):
        path, statuses, started_at = publisher.get_track_path("v0") + f"s{msn}.m4s", [], get_time()
        while len(statuses) < 6:
            response = await cluster.fetch_from_edge("edge-1", path)
            statuses.append("reset" if response.status == 200 and not response.is_complete else response.status)
            if check_media(cluster, "edge-1", path, response, publisher.get_segment_body("v0", msn)):
                break
            await asyncio.sleep(1)
        durations_s.append(get_time() - started_at)
        cluster.counts["segments"] += 1
        cluster.counts["segments not delivered in 6 attempts"] += not response.is_success
        if durations_s[-1] > 3:
            cluster.add_violation("slow rewind", f"s{msn}.m4s: {statuses} in {durations_s[-1]:.2f} s")
        await asyncio.sleep(started_at + 2 - get_time())


async def run_scenario(cluster) -> None:
    publisher = Publisher(cluster, track_count=1, part_bytes=200_000)
    await publisher.create_stream()
    part_count = 6 * (VIEWER_COUNT * SEGMENTS_PER_VIEWER + 36)
    # Four times real time is the highest rate at which the shields still prefetch every part.
    for _ in range(part_count):
        await asyncio.gather(publisher.publish_part("v0"), asyncio.sleep(0.07))
    log_event(f"{part_count} parts, origin fetches {dict(await cluster.count_origin_fetches())}")
    durations_s: list[float] = []
    await asyncio.gather(
        *(play_segments(publisher, 16 + index * SEGMENTS_PER_VIEWER, durations_s) for index in range(VIEWER_COUNT))
    )
    log_event(
        f"median {sorted(durations_s)[len(durations_s) // 2]:.2f} s, origin fetches {dict(await cluster.count_origin_fetches())}"
    )


if __name__ == "__main__":
    run_audit(
        run_scenario,
        shield_count=SHIELD_COUNT,
        edge_count=1,
        settings=f"[shield]\ndisk_mib = {DISK_MIB}\ncache_mib = 16\n[edge]\nthreads = 1\ncache_mib = 16",
    )
