"""A jump of MPEG-TS's continuity counter without any loss costs the complete frame before it.

Trigger: an SRT sender relays the 2 s files of ffmpeg's `segment` muxer unchanged, as a playout or an HLS relay does. Each file
starts its counters at 0, and the timestamps are continuous.
Expected: every frame is published.
--control: the same media in one file.
"""

import asyncio

from support.bridge import BRIDGE_PORT, Bridge
from support.environment import IS_CONTROL
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case
from support.transport_stream import parse_transport_stream, send_srt

DURATION_S = 12


async def run_scenario(cluster: GatewayCluster) -> None:
    segment_s = 100 if IS_CONTROL else 2
    await encode_source(cluster, "part%d.ts", DURATION_S, audio=f"-c:a aac -f segment -segment_time {segment_s}")
    data = b"".join(path.read_bytes() for path in sorted(cluster.directory.glob("part*.ts")))
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    await asyncio.to_thread(send_srt, BRIDGE_PORT, parse_transport_stream(data))
    await bridge.wait_for_log(r"run \S+ has (ended|failed)")
    await cluster.wait_until_drained()
    if (frame_count := await count_published_samples(cluster, "video")) < 30 * DURATION_S:
        cluster.add_violation("lost", f"{frame_count} of {30 * DURATION_S} frames are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
