"""A fragment of at most 50 ms that the next request overtakes gets 200 and is dropped, and further segments with it.

Usage: short_fragment_overtaken.py [ffmpeg] [--control]
Trigger: an encoder sends one fragment per frame at 30 frames a second, which is ffmpeg's default with `-streaming 1`. The
last fragment of a segment is delayed by 100 ms, so the next segment's first fragment arrives before it.
  With `ffmpeg`, real ffmpeg sends such fragments, and the gateway is paused 5 times for 2.5 s. No byte is lost on the way.
Expected: the next segment waits for it, and every fragment is published.
--control: the same overtaking, with fragments of 333 ms.
"""

import asyncio
import sys

from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags, read_track, summarize_frames
from support.runner import run_case
from support.scripted_encoder import SEGMENT_DURATION_S, ScriptedEncoder

FRAGMENT_COUNT = 6 if IS_CONTROL else 60
DELAYED_SEGMENTS = (3, 5)


async def run_scripted_encoder(cluster) -> None:
    encoder = ScriptedEncoder(cluster, tracks=("video",), fragment_count=FRAGMENT_COUNT, payload_bytes=200)
    await encoder.send_inits()
    tasks, start_time = [], get_time()
    for segment in range(8):
        await asyncio.sleep(start_time + segment * SEGMENT_DURATION_S - get_time())
        delay_s = SEGMENT_DURATION_S / FRAGMENT_COUNT + 0.067 if segment in DELAYED_SEGMENTS else 0
        tasks.append(asyncio.create_task(encoder.send_segment("video", segment, last_fragment_delay_s=delay_s)))
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained()
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    if lost := list_lost_segments(encoder, "video", await read_tags(cluster, "video", fragment_count=FRAGMENT_COUNT)):
        cluster.add_violation("lost", f"segments {lost} got 200 and lack a fragment")


async def run_ffmpeg(cluster) -> None:
    encoder = cluster.start_ffmpeg(
        size="160x90", options="-t 40" + ("" if IS_CONTROL else " -frag_type every_frame -frag_duration 0")
    )
    await asyncio.sleep(8)
    for _ in range(5):
        cluster.pause_node("gateway-1")
        await asyncio.sleep(2.5)
        cluster.resume_node("gateway-1")
        await asyncio.sleep(2.5)
    await asyncio.to_thread(encoder.wait, 60)
    await cluster.wait_until_drained()
    summary, frame_count = summarize_frames(await read_track(cluster, "stream0"))
    log_event(f"{summary}; counters: {await cluster.get_gateway_counters()}")
    if frame_count < 1200:
        cluster.add_violation("lost", f"{frame_count} of 1200 frames were published")


if __name__ == "__main__":
    run_case(run_ffmpeg if "ffmpeg" in sys.argv else run_scripted_encoder, GatewayCluster())
