"""A dead audio track lists gaps although another audio track with the same codec is running.

Promise: from its third gap on, the playlist of a dead audio track names the segments of a running audio track with the
same `codecs` (docs/playback-api.md, Dead tracks). Gaps freeze browsers.
Trigger: the video arrives in parts, and each audio segment is uploaded whole, 0.8 s after the video's end.
One of two audio tracks stops. With --control the audio arrives in parts, with the video.
Expected: at most the first two segments after the stop are gaps.
"""

import asyncio

from support.cluster import Cluster
from support.environment import IS_CONTROL, log_event
from support.runner import run_case
from support.writers import LiveWriter

DELAY_S = 0.8


async def run_scenario(cluster):
    writer = LiveWriter(cluster, "final", {"v0": 5000, "a0": 500, "a1": 500})
    await writer.create_stream()
    await writer.send_parts(12)

    async def send_audio():
        if IS_CONTROL:
            return await writer.send_live_parts(6 * 12, ["a1"])
        started_at = asyncio.get_running_loop().time()
        for index in range(12):
            await asyncio.sleep(started_at + 2 * (index + 1) + DELAY_S - asyncio.get_running_loop().time())
            await writer.send_parts(6, ["a1"])

    await asyncio.gather(writer.send_live_parts(6 * 12, ["v0"]), send_audio())
    await asyncio.sleep(1.5)
    response = await cluster.fetch_from_edge("edge-1", f"{writer.get_track_path('a0')}dvr.m3u8")
    assert response.is_success, response.describe()
    gap_count, substitute_count = response.body.decode().count("#EXT-X-GAP"), response.body.decode().count("\n../a1/")
    log_event(f"a0 has {gap_count} gaps and {substitute_count} substitutes")
    assert gap_count + substitute_count >= 10, "the silent track was not padded"
    return [f"a0 has {gap_count} gaps and {substitute_count} substitutes, while a1 has every segment"] * (gap_count > 2)


if __name__ == "__main__":
    run_case(run_scenario, Cluster(shield_count=1, edge_count=1))
