"""One late request of the previous encoder run stops all tracks for as long as that run had lasted.

Usage: late_segment_of_previous_run.py [ffmpeg] [--control]
Trigger: an encoder whose timestamps have reached one hour restarts at 0. Its last video request is delayed in the
network, and reaches the gateway 4 s after the restart.
  With `ffmpeg`, the gateway is paused for 8 s while real ffmpeg restarts, in 4 streams. The order in which the gateway reads the
  waiting requests is a race, so only some streams are affected.
Expected: the late segment is refused or ignored, and the new run's confirmed segments are published. At most 2 may be lost.
--control: the last request is not delayed; with `ffmpeg`, the gateway is not paused.
"""

import asyncio
import sys

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags, read_track, summarize_frames
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

FIRST_SEGMENT = 1800


async def run_scripted_encoder(cluster) -> None:
    old_encoder, new_encoder = ScriptedEncoder(cluster, "old"), ScriptedEncoder(cluster, "new")
    last_segment = FIRST_SEGMENT + 3
    await old_encoder.send_inits()
    await old_encoder.send_segments(
        range(FIRST_SEGMENT, last_segment + 1),
        is_omitted=lambda track, segment: not IS_CONTROL and (track, segment) == ("video", last_segment),
    )
    await new_encoder.send_inits()
    task = asyncio.create_task(new_encoder.send_segments(range(15)))
    await asyncio.sleep(3.8)
    if not IS_CONTROL:
        log_event(
            f"the delayed request got status {await old_encoder.send_segment('video', last_segment, is_paced=False)}"
        )
    await task
    await cluster.wait_until_drained(5)
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    for track in new_encoder.tracks:
        lost = list_lost_segments(new_encoder, track, await read_tags(cluster, track))
        if len(lost) > 2:
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} of the new run got 200 and were never published"
            )


async def run_ffmpeg(cluster) -> None:
    streams = [f"final-{index}" for index in range(4)]
    encoders = [cluster.start_ffmpeg(stream, "160x90") for stream in streams]
    await asyncio.sleep(29.5)
    if not IS_CONTROL:
        cluster.pause_node("gateway-1")
    await asyncio.sleep(5)
    for encoder in encoders:
        encoder.kill()
    encoders = [cluster.start_ffmpeg(stream, "160x90", options="-t 24 -vf hflip -af volume=0.5") for stream in streams]
    await asyncio.sleep(3)
    cluster.resume_node("gateway-1")
    for encoder in encoders:
        await asyncio.to_thread(encoder.wait, 60)
    await cluster.wait_until_drained(5)
    for stream in streams:
        summary, _ = summarize_frames(await read_track(cluster, "stream0", stream))
        log_event(f"{stream}: {summary}")
        if summary.split()[-1] != "22/60":
            cluster.add_violation(
                "lost", f"{stream} does not end with the second run's last segment, 20 s after the pause"
            )


if __name__ == "__main__":
    run_case(run_ffmpeg if "ffmpeg" in sys.argv else run_scripted_encoder, GatewayCluster())
