"""PB-17, P3a: an edge serves the media that it holds, and a listed segment starts within 1 s.

Trigger: both shields restart with their disks, 40 ms from the origins. The edge keeps running. It has the whole history of
10 streams with 6 tracks and 2 hours each, and has the requested segments in its cache.
Expected: those segments get 200 throughout. --control cuts the edge off for the same time instead.
"""

import asyncio

from audit_support import LINK_RESET, Client, Cluster, Publisher, get_time, log_event, run_audit, wait_until
from delivery_support import IS_CONTROL, StreamWriter

STREAM_COUNT, SEGMENT_COUNT = 10, 3584
TRACKS = [f"v{index}" for index in range(6)]


async def run_scenario(cluster: Cluster) -> None:
    writers = [StreamWriter(cluster, f"stream{index}", TRACKS, part_target_s=2) for index in range(STREAM_COUNT)]
    for writer in writers:
        await writer.create_stream()
    await asyncio.gather(
        *(writer.put_segments(TRACKS, range(SEGMENT_COUNT), part_count=1, part_bytes=20) for writer in writers)
    )
    publisher = Publisher(cluster)
    await publisher.create_stream()
    publisher.start()
    cluster.set_links(cluster.shields, cluster.origins, delay_s=0.04)
    failures: list[tuple[float, float, str]] = []
    paths = [writer.get_track_path("v5") + "s100.m4s" for writer in writers]

    async def are_all_served() -> bool:
        return all([(await cluster.fetch_from_edge("edge-1", path)).is_success for path in paths])

    async def poll_segment(path: str) -> None:
        client, deadline = Client(cluster, cluster.ports["edge-1"] + 1), get_time() + 18
        while get_time() < deadline:
            if not (response := await client.send_request(path)).is_success:
                failures.append((response.sent_at, response.finished_at, response.describe()))
            await asyncio.sleep(0.2)

    assert await wait_until(are_all_served, 20), "edge-1 does not serve the segments before the fault"
    pollers = asyncio.gather(*map(poll_segment, paths))
    await asyncio.sleep(2)
    if IS_CONTROL:
        cluster.set_links(cluster.edges, cluster.shields, LINK_RESET)
    for shield in [] if IS_CONTROL else cluster.shields:
        cluster.kill_node(shield)
    await asyncio.sleep(2)
    cluster.set_links(cluster.edges, cluster.shields)
    for shield in [] if IS_CONTROL else cluster.shields:
        cluster.start_node(shield)
    log_event(f"the shields are back; {len(failures)} requests failed while they were unreachable")
    await pollers
    if failures:
        cluster.add_violation(
            "refused",
            f"{len(failures)} requests for cached segments failed from {failures[0][0]:.2f} to {failures[-1][1]:.2f}: {failures[0][2]}",
        )


if __name__ == "__main__":
    run_audit(run_scenario, edge_count=1)
