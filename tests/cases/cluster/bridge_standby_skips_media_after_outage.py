"""If the bridge's active sender ends during a gateway's outage, the standby's media up to the outage's end is skipped.

Promise: the bridge holds uploads while no gateway answers, and a standby continues with a skip of under one segment.
Trigger: two RTMP senders. The gateway is down from 10 s to 26 s, and the active sender ends at 14 s.
Expected: at most 4 s of the 36 s are missing.
--control: the gateway stays up.
"""

import asyncio

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_segment_samples, describe_segments, end_stream, read_track
from support.runner import run_case

STANDBY_DELAY_S, DURATION_S = 4, 36


async def run_scenario(cluster: GatewayCluster) -> None:
    await encode_source(cluster, "active.ts", 14)
    await encode_source(cluster, "standby.ts", DURATION_S - STANDBY_DELAY_S, "176x90")
    bridge = Bridge(cluster, "rtmp")
    await bridge.wait_until_listening()
    bridge.start_sender("active.ts")
    await asyncio.sleep(STANDBY_DELAY_S)
    standby = bridge.start_sender("standby.ts")
    await asyncio.sleep(6)
    if not IS_CONTROL:
        cluster.kill_node("gateway-1")
        await asyncio.sleep(16)
        cluster.start_node("gateway-1")
    if await asyncio.to_thread(standby.wait):
        raise RuntimeError("the standby sender has failed")
    await bridge.wait_for_log("has ended, and a gateway has all its media", 2)
    await end_stream(cluster)
    segments = await read_track(cluster, "video")
    published_s = sum(count_segment_samples(segment) for segment in segments if not segment.is_gap) / 30
    log_event(f"video: {describe_segments(segments)}")
    if published_s < DURATION_S - 4:
        cluster.add_violation("skip", f"{published_s:.1f} of {DURATION_S} s are published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
