"""Without run names, the spooled cues of a restarted encoder are published on the previous run's video, and not on their own.

Promise: without a run name, cues belong to the run that had last begun on the gateway when they arrived, and after an
outage the cues keep their times.
Trigger: the origins are paused while the encoder sends two more segments, restarts, and sends three segments with cues.
Expected: every cue is in the text segment of its own video.
--control: the origins are not paused.
"""

import asyncio
import re

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import end_stream, format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_text_segments


async def send_segments(encoder: ScriptedEncoder, segments) -> None:
    for segment in segments:
        body = build_webvtt([(2 * segment + 0.7, 2 * segment + 1.5, f"cue-{encoder.run}{segment}")])
        require_success(await encoder.cluster.upload_file(encoder.run_path, "english.vtt", body), "a cue")
        await encoder.send_segments([segment])


async def run_scenario(cluster: GatewayCluster) -> None:
    first, second = (ScriptedEncoder(cluster, run, run_path="final") for run in "ab")
    paused_origins = [] if IS_CONTROL else cluster.origins
    await first.send_inits()
    await send_segments(first, range(4))
    for origin in paused_origins:
        cluster.pause_node(origin)
    await send_segments(first, range(4, 6))
    await asyncio.sleep(1)
    await second.send_inits()
    await send_segments(second, range(3))
    for origin in paused_origins:
        cluster.resume_node(origin)
    await send_segments(second, range(3, 6))
    await end_stream(cluster)
    video = await read_track(cluster, "video")
    if format_segments(video) != "a0 a1 a2 a3 a4 a5 | b0 b1 b2 b3 b4 b5":
        raise RuntimeError(f"the video is {format_segments(video)}")
    for segment, body in zip(video, await read_text_segments(cluster, "english"), strict=True):
        run, number, _ = segment.list_tags()[0]
        cues = re.findall(r"cue-(\w+)", body.decode())
        log_event(f"video {run}{number}: cues {cues}")
        if cues != [f"{run}{number}"]:
            cluster.add_violation("misplaced cues", f"the video {run}{number} has the cues {cues}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
