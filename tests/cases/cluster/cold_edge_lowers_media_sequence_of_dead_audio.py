"""A dead audio track's playlist starts earlier at an edge that is still loading the history of its substitute.

Promise: `EXT-X-MEDIA-SEQUENCE` never falls, and a media playlist depends only on its URL and the stream.
Trigger: the window of 2 hours is full. The gaps of a1 trail its substitute a0 by two segments. A viewer reloads
`a1/dvr.m3u8` at edge-1, and then at edge-2, which has just started 40 ms from its shield.
Expected: both playlists start with the same segment. --control: the gaps of a1 are level with a0.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event, require_condition
from support.playlist import parse_playlist
from support.runner import run_case
from support.writers import SegmentWriter

SEGMENT_COUNT = 3620
RESTART_COUNT = 25


async def run_scenario(cluster) -> None:
    writer = await SegmentWriter(cluster, "final", ["v0", "a1", "a0"], part_target_s=2).create_stream()
    await writer.send_checked("POST", "/discontinuity?explicit_gaps=true")
    await writer.put_segments("a1", range(2), 1)
    await writer.put_segments("v0", range(SEGMENT_COUNT), 1, 16)
    await writer.put_segments("a0", range(SEGMENT_COUNT), 6, 16)
    await writer.send_checked("POST", f"/tracks/a1/gaps?next_msn={SEGMENT_COUNT - 2 * (not IS_CONTROL)}")
    path = writer.get_track_path("a1") + "dvr.m3u8"
    await writer.fetch_playlist("a1")
    await asyncio.sleep(2)
    expected_msn = (await writer.fetch_playlist("a1")).segments[0].msn
    cluster.set_links(["edge-2"], cluster.shields, delay_s=0.02)
    for _ in range(RESTART_COUNT):
        cluster.restart_nodes(["edge-2"])
        deadline = get_time() + 10
        while not (response := await cluster.fetch_from_edge("edge-2", path)).is_success:
            require_condition(get_time() < deadline, response.describe())
            await asyncio.sleep(0.02)
        first_msn = parse_playlist(response.body.decode()).first_msn
        log_event(f"edge-1 starts at {expected_msn}, and edge-2 at {first_msn}")
        if first_msn < expected_msn:
            cluster.add_violation("media sequence", f"it fell from {expected_msn} to {first_msn}")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1))
