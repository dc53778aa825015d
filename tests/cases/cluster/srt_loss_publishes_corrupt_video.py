"""When SRT has lost packets, the bridge publishes the damaged video frames as if they were whole.

Promise: each published sample has an unbroken chain from its key frame, and the playlist declares every skip.
Trigger: three datagrams of the transport stream are missing, as when SRT cannot recover them. The continuity counters show it.
Expected: every published video segment decodes without an error.
--control: no datagram is missing.
"""

import asyncio

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import describe_segments, probe_frames, read_track
from support.runner import run_case

DURATION_S, DATAGRAM_BYTES = 12, 1316


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "feed.ts", DURATION_S, "320x180", "-vf noise=alls=30:allf=t -b:v 900k")
    data = (cluster.directory / "feed.ts").read_bytes()
    offsets = range(0, len(data), DATAGRAM_BYTES)
    lost_offsets = [] if IS_CONTROL else [offsets[len(offsets) * percent // 100] for percent in (40, 56, 73)]
    datagrams = [data[offset : offset + DATAGRAM_BYTES] for offset in offsets if offset not in lost_offsets]
    (cluster.directory / "feed.ts").write_bytes(b"".join(datagrams))
    bridge = Bridge(cluster, "srt")
    await bridge.wait_until_listening()
    await bridge.relay_transport_stream("feed.ts", DURATION_S)
    await asyncio.sleep(3)
    segments = await read_track(cluster, "video")
    log_event(f"video: {describe_segments(segments)}")
    if len(segments) < 4:
        raise RuntimeError("under four segments are published")
    # The disconnection can cut the last frame.
    for segment in segments[:-1]:
        if not segment.is_gap and (errors := probe_frames(segment)[1]):
            cluster.add_violation("corrupt", f"segment {segment.msn}: {errors.splitlines()[0]}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
