"""A gateway that is paused while it reads a backlog drops fragments that it then confirms.

Trigger: one stream of 7 tracks is sent in real time. The gateway is stopped with SIGSTOP for 5 s, runs for 20 ms, and is
stopped for 1 s more. That happens 3 times. No request is lost, and each has been sent in order.
`encoder=ffmpeg` uses ffmpeg. `streams=40 videos=2 bytes=100 second_pause_s=0` needs no second pause.
`reorder_ms=5000` raises `gateway.reorder_timeout_ms`, which prevents the loss.
Expected: every segment that got 200 is published whole.
--control: the gateway runs for 1.5 s between the two pauses.
"""

import asyncio

from support.environment import IS_CONTROL, get_option, log_event
from support.gateway import GatewayCluster, log_gateway_counters
from support.published import format_segments, list_lost_segments, read_track, summarize_frames
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SEGMENT_COUNT, STREAM_COUNT, VIDEO_COUNT = 19, get_option("streams", 1), get_option("videos", 6)


async def inject_pauses(cluster) -> None:
    await asyncio.sleep(7)
    for _ in range(3):
        first_run_s = 1.5 if IS_CONTROL else get_option("run_s", 0.02)
        for pause_s, run_s in ((5, first_run_s), (get_option("second_pause_s", 1.0), 3.3 - first_run_s)):
            if pause_s:
                cluster.pause_node("gateway-1")
                await asyncio.sleep(pause_s)
                cluster.resume_node("gateway-1")
            await asyncio.sleep(run_s)


async def check_ffmpeg(cluster) -> None:
    process = cluster.start_ffmpeg(options=f"{'-map 0:v ' * (VIDEO_COUNT - 1)} -b:v 2000k -t {2 * SEGMENT_COUNT}")
    await inject_pauses(cluster)
    assert await asyncio.to_thread(process.wait, 40) == 0, "ffmpeg failed"
    await cluster.wait_until_drained(10)
    for track in (f"stream{index}" for index in range(VIDEO_COUNT)):
        segments = await read_track(cluster, track)
        fragment_count = sum(segment.body.count(b"\0\0\0\x10mfhd") for segment in segments)
        if fragment_count < 6 * SEGMENT_COUNT:
            cluster.add_violation(
                "lost", f"{track}: {fragment_count} of {6 * SEGMENT_COUNT} fragments: {summarize_frames(segments)}"
            )


async def check_scripted_encoders(cluster) -> None:
    tracks = (*(f"video{letter}" for letter in "abcdef"[:VIDEO_COUNT]), "audio")
    encoders = [
        ScriptedEncoder(cluster, stream=f"stream-{index}", tracks=tracks, payload_bytes=get_option("bytes", 100_000))
        for index in range(STREAM_COUNT)
    ]

    async def run_encoder(encoder, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        await encoder.send_inits()
        await encoder.send_segments(range(SEGMENT_COUNT))

    await asyncio.gather(
        inject_pauses(cluster),
        *(run_encoder(encoder, 2 * index / STREAM_COUNT) for index, encoder in enumerate(encoders)),
    )
    await cluster.wait_until_drained(10)
    for encoder in encoders:
        for track in tracks:
            segments = await read_track(cluster, track, encoder.stream)
            if lost := list_lost_segments(encoder, track, [tag for segment in segments for tag in segment.list_tags()]):
                cluster.add_violation(
                    "lost", f"{encoder.stream}/{track}: segments {lost} got 200: {format_segments(segments)}"
                )
    log_event(f"{sum(len(encoder.list_confirmed(track)) for encoder in encoders for track in tracks)} segments got 200")


async def run_scenario(cluster) -> None:
    await (check_ffmpeg if get_option("encoder", "") == "ffmpeg" else check_scripted_encoders)(cluster)
    await log_gateway_counters(cluster)


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(settings=f"[gateway]\nreorder_timeout_ms = {get_option('reorder_ms', 300)}"))
