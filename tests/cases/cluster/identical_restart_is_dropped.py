"""An encoder that restarts on identical content gets 200, and its whole run is dropped as a repetition.

Trigger: an encoder sends a 16 s clip twice. With `trigger=late` the first run's last fragments arrive 0.2 s after the
second run's initialization sections. With `trigger=lost` the second run's first request of each track is lost.
With `trigger=ffmpeg` the gateway is paused for 2.5 s across the restart of ffmpeg, on 3 streams.
Expected: the second run is published, apart from at most 2 segments.
--control: the second run has other content. With ffmpeg, the pause is in the middle of the first run.
"""

import asyncio

from support.environment import IS_CONTROL, get_option, log_event
from support.gateway import GatewayCluster, log_gateway_counters
from support.published import read_tags, read_track, summarize_frames
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT, TRIGGER = 8, get_option("trigger", "late")


async def check_ffmpeg(cluster) -> None:
    async def run_encoder(stream: str) -> None:
        for _ in range(2):
            process = cluster.start_ffmpeg(stream, options=f"-t {2 * SEGMENT_COUNT}")
            assert await asyncio.to_thread(process.wait, 40) == 0, "ffmpeg failed"

    streams = [f"stream-{index}" for index in range(3)]
    encoders = asyncio.gather(*map(run_encoder, streams))
    await asyncio.sleep(5 if IS_CONTROL else 14.7)
    cluster.pause_node("gateway-1")
    await asyncio.sleep(2.5)
    cluster.resume_node("gateway-1")
    await encoders
    await cluster.wait_until_drained(10)
    await log_gateway_counters(cluster)
    for stream in streams:
        summary, frame_count = summarize_frames(await read_track(cluster, "stream0", stream))
        log_event(f"{stream}: {summary}")
        if frame_count < 60 * (2 * SEGMENT_COUNT - 4):
            cluster.add_violation("lost", f"{stream}: {frame_count} of {120 * SEGMENT_COUNT} frames were published")


async def run_scenario(cluster) -> None:
    if TRIGGER == "ffmpeg":
        return await check_ffmpeg(cluster)
    first, second = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b" if IS_CONTROL else "a")
    await first.send_inits()
    await first.send_segments(range(SEGMENT_COUNT - 1))
    delay_s = 0.53 if TRIGGER == "late" else 0
    tasks = [
        asyncio.create_task(first.send_segment(track, SEGMENT_COUNT - 1, last_fragment_delay_s=delay_s))
        for track in first.tracks
    ]
    await asyncio.sleep(2)
    await second.send_inits()
    await asyncio.sleep(1 / 3)
    await second.send_segments(
        range(SEGMENT_COUNT), is_omitted=lambda track, segment: TRIGGER == "lost" and segment == 0
    )
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained()
    await log_gateway_counters(cluster)
    for track in first.tracks:
        published_count = len(await read_tags(cluster, track)) // 6
        confirmed_count = len(first.list_confirmed(track)) + len(second.list_confirmed(track))
        if published_count < confirmed_count - 2:
            cluster.add_violation(
                "lost", f"track {track}: {confirmed_count} segments got 200, and {published_count} were published"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
