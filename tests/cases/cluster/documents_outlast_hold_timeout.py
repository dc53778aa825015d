"""While the origins have no leader, an edge holds multivariant playlists and DASH manifests beyond the longest hold.

Promise: no request is held past three target durations plus 0.5 s.
Trigger: a stream has a target duration of 1 s, and the three origins lose their links to each other.
Expected: each request gets an answer within 3.5 s, as a media playlist does. With --control, the origins keep their links.
"""

import asyncio

from support.cluster import LINK_SILENT, Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import SegmentWriter

MAX_HOLD_S = 3.5


async def run_scenario(cluster) -> None:
    writer = SegmentWriter(cluster, "final", ["v0"], target_duration_s=1, segment_duration_us=1_000_000)
    await writer.create_stream()
    await writer.put_segments("v0", range(10), 2)
    await writer.fetch_playlist("v0")
    if not IS_CONTROL:
        cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(0.3)
    paths = ["/live/final/master.m3u8", "/live/final/manifest.mpd", writer.get_track_path("v0") + "dvr.m3u8"]
    responses = await asyncio.gather(*(cluster.fetch_from_edge("edge-1", path) for path in paths))
    for path, response in zip(paths, responses):
        log_event(f"{path}: {response.describe()}")
        if response.finished_at - response.sent_at > MAX_HOLD_S:
            cluster.add_violation("long hold", f"{path}: {response.describe()}, expected at most {MAX_HOLD_S} s")


if __name__ == "__main__":
    run_case(run_scenario, Cluster(edge_count=1))
