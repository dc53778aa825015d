"""Connections that begin while the gateway is down are uploaded all at once, so they are published out of order or not at all.

Promise: the bridge holds and repeats uploads while no gateway answers, a sender that reconnects continues the stream
after a discontinuity, and runs that have waited are published in their order.
Trigger: the only gateway is down for about 35 s, in which the RTMP sender connects five times. With two connections the
bug shows in about half of the trials, depending on the phase of their retries.
Expected: the video playlist has every frame of each connection, in their order.
--srt: the sender uses SRT, which may discard the last frames of each connection.
--control: the sender reconnects, but the gateway stays up.
"""

import asyncio
import itertools
import sys

from support.bridge import Bridge
from support.environment import IS_CONTROL, log_event
from support.ffmpeg import encode_source
from support.gateway import GatewayCluster
from support.published import count_segment_samples, end_stream, get_declared_width, read_track
from support.runner import run_case

SCHEME = "srt" if "--srt" in sys.argv else "rtmp"
# The width of the picture identifies a connection.
DURATIONS_S = {160: 6, 176: 6, 192: 6, 208: 6, 224: 6, 240: 14}
MAX_MISSING_FRAMES = 15 if SCHEME == "srt" else 0


async def run_scenario(cluster: GatewayCluster) -> None:
    for width, duration_s in DURATIONS_S.items():
        await encode_source(cluster, f"{width}.ts", duration_s, f"{width}x90")
    bridge = Bridge(cluster, SCHEME)
    await bridge.wait_until_listening()
    for index, width in enumerate(DURATIONS_S):
        if index == 1 and not IS_CONTROL:
            cluster.kill_node("gateway-1")
        sender = bridge.start_sender(f"{width}.ts")
        if index == len(DURATIONS_S) - 1 and not IS_CONTROL:
            await asyncio.sleep(5)
            cluster.start_node("gateway-1")
        if await asyncio.to_thread(sender.wait):
            raise RuntimeError(f"the sender of {width}.ts has failed")
        await asyncio.sleep(1.03)
    await bridge.wait_for_log("has ended, and a gateway has all its media", len(DURATIONS_S))
    await asyncio.sleep(3)
    await end_stream(cluster)
    segments = [segment for segment in await read_track(cluster, "video") if not segment.is_gap]
    counts = [
        (width, sum(map(count_segment_samples, group)))
        for width, group in itertools.groupby(segments, get_declared_width)
    ]
    log_event(f"(width, frame count) of the published runs: {counts}")
    if [width for width, _ in counts] != list(DURATIONS_S):
        cluster.add_violation("lost or reordered runs", f"the widths should be {list(DURATIONS_S)}")
    elif any(count < 30 * DURATIONS_S[width] - MAX_MISSING_FRAMES for width, count in counts):
        cluster.add_violation("lost frames", f"the durations should be {DURATIONS_S}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
