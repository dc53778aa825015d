"""A dead audio track's playlist names another track's segment as complete while that segment is still open.

Promise: no playlist entry precedes its media's publication, named media returns its bytes, and a number has one
duration (docs/promises.md, P3a and P2b).
Trigger: one of two audio tracks is dead. The other stops after the first part of a segment, and the video continues.
With --control the other track continues too.
Expected: each named segment is served whole, and lasts as long as its entry says.
"""

import asyncio

from blackbox.playlist import parse_media_playlist
from support.cluster import Cluster
from support.environment import IS_CONTROL, get_time, log_event
from support.runner import run_case
from support.writers import LiveWriter


async def run_scenario(cluster):
    writer, violations = LiveWriter(cluster, "final", {"v0": 5000, "a0": 500, "a1": 500}), []
    await writer.create_stream()
    await writer.send_parts(12)
    await writer.send_live_parts(31, ["v0", "a1"])
    publisher = asyncio.create_task(writer.send_live_parts(tracks=["v0", "a1"] if IS_CONTROL else ["v0"]))
    for _ in range(3):
        response = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('a0')}live.m3u8?_HLS_msn=7")
        if response.status != 503:
            break
    assert response.is_success, response.describe()
    segments = {segment.msn: segment for segment in parse_media_playlist("", response.body.decode()).segments}
    assert segments[6].path.startswith("../a1/"), "a0 has no substitute"
    segment, part_count = segments[7], writer.next_indices["a1"] - 42
    log_event(f"a0 lists {segment.path} for {segment.duration_s} s, of which {part_count} parts exist")
    if not segment.gap:
        started_at = get_time()
        response = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('a1')}s7.m4s", timeout_s=12)
        log_event(f"its request: {response.describe()}")
        if not response.is_success or get_time() - started_at > 1.5:
            violations.append(f"{segment.path} is listed as complete, but its request gave {response.describe()}")
        if response.is_success and abs(len(response.body) / 500 * 333_333 - segment.duration_s * 1e6) > 100_000:
            violations.append(
                f"{segment.path} is listed with {segment.duration_s} s, but has {len(response.body) // 500} parts"
            )
    assert not publisher.done(), "the publisher failed"
    publisher.cancel()
    return violations


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
