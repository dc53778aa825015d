"""A delta playlist whose first segment is the first clear one lacks EXT-X-KEY:METHOD=NONE, which the full playlist has there.

A client that replaces EXT-X-SKIP by its own copy of the skipped segments then applies the old key to all clear segments.
Promise: a restart may use no encryption, and key tags are repeated in deltas.
Trigger: an encrypted run is followed by a clear one, and a viewer polls with _HLS_skip=YES.
Expected: a delta that skips an encrypted segment, and begins with the first clear one, has METHOD=NONE before it.
--control: the second run has another key. Expected: that delta has its tag.
"""

import asyncio
import re

from support.client import require_success
from support.encryption import protect_init
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import fetch_track_file
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_init

FIRST_RUN_SEGMENTS = 4


async def start_run(cluster: GatewayCluster, run: str, audio_init: bytes) -> ScriptedEncoder:
    encoder = ScriptedEncoder(cluster, run, run_path=f"final/run={run}")
    await encoder.send_inits(["video"])
    require_success(await cluster.upload_file(encoder.run_path, "audio/init.mp4", audio_init), "the audio section")
    return encoder


async def run_scenario(cluster: GatewayCluster) -> None:
    first = await start_run(cluster, "a", protect_init(build_init("audio"), b"\1" * 16, is_protected=False))
    await first.send_segments(range(FIRST_RUN_SEGMENTS))
    second = await start_run(
        cluster, "b", protect_init(build_init("audio"), b"\2" * 16, False) if IS_CONTROL else build_init("audio")
    )
    sending = asyncio.create_task(second.send_segments(range(14)))
    while not sending.done():
        delta = (await fetch_track_file(cluster, "audio", "live.m3u8?_HLS_skip=YES")).decode()
        if f"SKIPPED-SEGMENTS={FIRST_RUN_SEGMENTS}\n" in delta:
            break
        await asyncio.sleep(0.3)
    else:
        raise RuntimeError(f"no delta has skipped {FIRST_RUN_SEGMENTS} segments")
    sending.cancel()
    full = (await fetch_track_file(cluster, "audio", "live.m3u8")).decode()
    full_tags, delta_tags = (re.findall(r"#EXT-X-KEY:.*", text) for text in (full, delta))
    log_event(f"full: {[tag[:60] for tag in full_tags]}, delta: {[tag[:60] for tag in delta_tags]}")
    if len(full_tags) != 2:
        raise RuntimeError("the full playlist should have two key tags")
    if full_tags[1] not in delta_tags:
        cluster.add_violation("missing tag", f"the delta lacks {full_tags[1]}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
