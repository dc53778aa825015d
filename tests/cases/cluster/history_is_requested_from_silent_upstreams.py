"""P4a, P3a: with a path to the origins, a segment in the window is fetchable within 3 s of retries.

Trigger: an edge is cut off silently from 6 of 8 shields, as from the other regions. Its own 2 shields, which are 40 ms from the
origins, restart. The stream has 6 tracks and 2 hours of history.
Expected: an old segment is served within 3 s of the first live playlist. --control resets the 6 links instead of silencing them.
It uses 200 ports.
"""

import asyncio

from audit_support import LINK_RESET, LINK_SILENT, Cluster, Publisher, get_time, log_event, run_audit, wait_until
from delivery_support import IS_CONTROL, StreamWriter

SEGMENT_COUNT = 3584
TRACKS = [f"v{index}" for index in range(6)]
RETRY_ALLOWANCE_S = 3.0


async def run_scenario(cluster: Cluster) -> None:
    writer = StreamWriter(cluster, "history", TRACKS, part_target_s=2)
    await writer.create_stream()
    await writer.put_segments(TRACKS, range(SEGMENT_COUNT), part_count=1, part_bytes=20)
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    local_shields, remote_shields = cluster.shields[:2], cluster.shields[2:]
    cluster.set_links(local_shields, cluster.origins, delay_s=0.04)

    async def is_served(path: str) -> bool:
        return (await cluster.fetch_from_edge("edge-1", path)).is_success

    assert await wait_until(lambda: is_served(writer.get_track_path("v5") + "s100.m4s"), 10), (
        "no rewind before the fault"
    )
    cluster.set_links(cluster.edges + local_shields, remote_shields, LINK_RESET if IS_CONTROL else LINK_SILENT)
    for shield in local_shields:
        cluster.kill_node(shield)
    await asyncio.sleep(2)
    for shield in local_shields:
        cluster.start_node(shield)
    assert await wait_until(lambda: is_served(publisher.get_track_path("v0") + "live.m3u8"), 15), (
        "no live playlist after the restart"
    )
    restored_at = get_time()
    await wait_until(lambda: is_served(writer.get_track_path("v5") + "s101.m4s"), 40)
    delay_s = get_time() - restored_at
    log_event(
        f"edge-1 served an old segment {delay_s:.2f} s after its first live playlist; ready={await cluster.is_ready('edge-1')}"
    )
    if delay_s > RETRY_ALLOWANCE_S:
        cluster.add_violation("unfetchable", f"a segment in the window got 503 for {delay_s:.1f} s, with a path")


if __name__ == "__main__":
    run_audit(run_scenario, shield_count=8, edge_count=1)
