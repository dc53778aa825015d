"""A cue that is being displayed disappears at a discontinuity, although its timeline continues.

Promise: a cue that arrives before its video is shown at its own time (docs/subtitles.md, Timing).
Trigger: a named run has a cue from 3 to 15 s, and loses segment 3 (6 to 8 s) of both tracks. A cue with `date` is cut at a restart too.
Expected: the text segments for 8 to 15 s have the cue.
--control: no segment is lost.
"""

import asyncio
import json
import re

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import fetch_playlist, fetch_text
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    response = await cluster.upload_file(encoder.run_path, "subs.vtt", b"WEBVTT\n\n00:03.000 --> 00:15.000\nlong\n")
    await encoder.send_segments(range(8), is_omitted=lambda _, segment: segment == 3 and not IS_CONTROL)
    await cluster.send_to_origin("/v1/streams/final/end", "POST")
    await asyncio.sleep(0.5)
    epoch = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)["epoch"]
    names = re.findall(r"^s\d+\.vtt", await fetch_playlist(cluster, "subs"), re.MULTILINE)
    has_cue = ["long" in await fetch_text(cluster, f"{epoch}/subs/{name}") for name in names]
    log_event(f"status={response.status} {has_cue=}")
    if not all(has_cue[1:]):
        cluster.add_violation("lost cue", f"{has_cue[1:].count(False)} segments inside the cue lack it")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
