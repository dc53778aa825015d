"""The subtitle playlist of a clip with a future end has only its first segment just after two origins have rebooted.

Promise: P2c (a viewer's next playlist never ends before the previous one).
Trigger: two origins reboot while viewers reload that playlist at a running edge, 20 ms from its shield.
Expected: every playlist has at least the segments of the first. --control: the clip has no end.
"""

import asyncio
import os
import time

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event, require_condition
from support.procedures import list_position_files
from support.runner import run_case
from support.writers import SegmentWriter

SEGMENT_COUNT = 6
REBOOT_COUNT = 3
RELOAD_COUNT = 80


async def run_scenario(cluster) -> None:
    writer = await SegmentWriter(cluster, "final", ["v0", "a0", "t0"]).create_stream()
    for track in writer.media_tracks:
        await writer.put_segments(track, range(SEGMENT_COUNT), 6)
    await asyncio.sleep(2)
    end = "" if IS_CONTROL else f"-t{int(time.time() + 3600) * 1000}"
    path = writer.get_track_path("t0") + f"clip-0{end}.m3u8"
    expected_count = (await cluster.fetch_from_edge("edge-1", path)).body.count(b"#EXTINF")
    require_condition(expected_count > 1, f"edge-1 lists {expected_count} segments")
    cluster.set_links(["edge-1"], cluster.shields, delay_s=0.02)

    async def count_segments(delay_s: float) -> int | None:
        await asyncio.sleep(delay_s)
        response = await cluster.fetch_from_edge("edge-1", path)
        return response.body.count(b"#EXTINF") if response.is_success else None

    for _ in range(REBOOT_COUNT):
        names = cluster.origins[1:]
        position_files = [file for name in names for file in list_position_files(cluster, name)]
        for name in names:
            cluster.kill_node(name)
        for position_file in position_files:
            os.remove(position_file)
        await asyncio.sleep(0.8)
        for name in names:
            cluster.start_node(name)
        counts = await asyncio.gather(*(count_segments(index * 0.05) for index in range(RELOAD_COUNT)))
        log_event(f"expected {expected_count} segments, and got {set(counts)}")
        if short_counts := [count for count in counts if count is not None and count < expected_count]:
            cluster.add_violation("step back", f"{len(short_counts)} playlists have {set(short_counts)} segments")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
