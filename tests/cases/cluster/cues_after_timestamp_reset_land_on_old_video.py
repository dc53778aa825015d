"""Cues that precede their video across a step back of the timestamps are shown on the earlier video, and never on their own.

Promise: a named run whose timestamps jump backwards continues after a discontinuity (docs/gateway.md), and a cue that
arrives before its video is shown at its own time (docs/subtitles.md).
Trigger: the timestamps of a named run return to 0 after 12 s. Each WebVTT segment is sent 2 s ahead of its video.
Expected: text segment N has exactly cue N.
--control: the timestamps continue.
"""

import asyncio
import json
import re

from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import fetch_text
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

LOOP_SEGMENT_COUNT = 6


async def send_cues(encoder: ScriptedEncoder) -> None:
    start_time = get_time()
    for segment in range(2 * LOOP_SEGMENT_COUNT):
        await asyncio.sleep(start_time + 2 * segment - 2 - get_time())
        start_s = 2 * (segment if IS_CONTROL else segment % LOOP_SEGMENT_COUNT)
        body = f"WEBVTT\n\n00:{start_s:02}.500 --> 00:{start_s + 1:02}.500\ncue-{segment}\n".encode()
        response = await encoder.cluster.upload_file(encoder.run_path, f"subs/{segment}.vtt", body)
        if response.status != 200:
            log_event(f"text segment {segment}: {response.describe()}")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    cues = asyncio.create_task(send_cues(encoder))
    await encoder.send_segments(range(LOOP_SEGMENT_COUNT))
    encoder.offsets_s = {} if IS_CONTROL else dict.fromkeys(encoder.tracks, -2 * LOOP_SEGMENT_COUNT)
    await encoder.send_segments(range(LOOP_SEGMENT_COUNT, 2 * LOOP_SEGMENT_COUNT))
    await cues
    await cluster.send_to_origin("/v1/streams/final/end", "POST")
    await asyncio.sleep(0.5)
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    for segment in range(2 * LOOP_SEGMENT_COUNT):
        found = re.findall(r"cue-\d+", await fetch_text(cluster, f"{epoch}/subs/s{segment}.vtt"))
        if found != [f"cue-{segment}"]:
            cluster.add_violation("misplaced cue", f"text segment {segment} has {found}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
