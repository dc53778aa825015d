"""Without run names, a cue that is uploaded in a short outage is shown on the next run's video.

Promise: without a run name, cues belong to the run that had last begun on the gateway when they arrived, and after an
outage the cues keep their times.
Trigger: the origins are paused for 4.5 s. In that time the encoder uploads the cue of its next segment, and restarts before it
sends that segment.
Expected: the second run's video has no cue of the first run.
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


async def upload_cue(cluster: GatewayCluster, segment: int) -> None:
    body = build_webvtt([(2 * segment + 0.7, 2 * segment + 1.5, f"cue-a{segment}")])
    require_success(await cluster.upload_file("final", "english.vtt", body), "a cue")


async def run_scenario(cluster: GatewayCluster) -> None:
    first, second = (ScriptedEncoder(cluster, run, run_path="final") for run in "ab")
    paused_origins = [] if IS_CONTROL else cluster.origins
    await first.send_inits()
    for segment in range(5):
        await upload_cue(cluster, segment)
        await first.send_segments([segment])
    for origin in paused_origins:
        cluster.pause_node(origin)
    await upload_cue(cluster, 5)
    await asyncio.sleep(2)
    await second.send_inits()
    task = asyncio.create_task(second.send_segments(range(7)))
    await asyncio.sleep(2.3)
    for origin in paused_origins:
        cluster.resume_node(origin)
    await task
    await end_stream(cluster)
    video = await read_track(cluster, "video")
    if format_segments(video) != "a0 a1 a2 a3 a4 | b0 b1 b2 b3 b4 b5 b6":
        raise RuntimeError(f"the video is {format_segments(video)}")
    for segment, body in zip(video, await read_text_segments(cluster, "english"), strict=True):
        run, number, _ = segment.list_tags()[0]
        cues = re.findall(r"cue-(\w+)", body.decode())
        log_event(f"video {run}{number}: cues {cues}")
        if cues != [f"a{number}"] * (run == "a"):
            cluster.add_violation("misplaced cues", f"the video {run}{number} has the cues {cues}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
