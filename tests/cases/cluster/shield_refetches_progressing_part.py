"""A shield fetches a large live part from a second origin while its first fetch is progressing at the link's rate.

Promise: P5a (one fetch per part and shield; a repeat is allowed only for a transfer that a fault cut or stalled).
Trigger: no fault. Segments of 4 s have one part each, the ladder has 8 Mbit/s, and each shield has one link of
20 Mbit/s to all its upstreams. The parts of one segment so need 1.6 s to arrive.
Expected: the origins send each part once to each shield. With --control, the links have 200 Mbit/s.
"""

from audit_support import *
from delivery_support import *

SEGMENT_COUNT = 8
PART_BYTES = {"v0": 1_400_000, "v1": 2_600_000}


async def run_scenario(cluster) -> None:
    downstream_nodes = cluster.shields + cluster.edges
    await cluster.start(excluded_names=downstream_nodes)
    for shield in cluster.shields:
        limit_inbound_rate(cluster, shield, 200 if IS_CONTROL else 20)
    cluster.restart_nodes(downstream_nodes)
    assert await cluster.wait_until_ready(downstream_nodes), f"nodes={downstream_nodes} are not ready"
    writer = StreamWriter(
        cluster, "final", list(PART_BYTES), target_duration_s=4, part_target_s=4, segment_duration_us=4_000_000
    )
    await writer.create_stream()
    await asyncio.sleep(2)
    for msn in range(SEGMENT_COUNT):
        started_at = get_time()
        await asyncio.gather(
            *(writer.put_part(track, msn, 0, 1, random.randbytes(length)) for track, length in PART_BYTES.items())
        )
        await asyncio.sleep(started_at + 4 - get_time())
    part_count, published_bytes = SEGMENT_COUNT * len(PART_BYTES), SEGMENT_COUNT * sum(PART_BYTES.values())
    fetch_counts = await cluster.count_origin_fetches()
    for shield in cluster.shields:
        received_bytes = (await cluster.get_metrics(shield))["relay_fetched_bytes_total"]
        summary = f"{shield}: {fetch_counts[shield]} origin fetches for {part_count} parts; {received_bytes / published_bytes:.2f} times the media's bytes"
        cluster.add_violation("repeated fetch", summary) if fetch_counts[shield] > part_count else log_event(summary)


if __name__ == "__main__":
    run_audit(run_scenario, start_cluster=False, edge_count=1)
