"""The subtitles of a standby that keeps restarting evict those of the published run.

Promise: a cue that arrives before its video is displayed at its own time, and a standby has no effect on the published
run's cues.
Trigger: the published run has uploaded its subtitle file. A standby then starts 32 times under new run names, and each start
uploads the files of 8 languages before it fails.
Expected: every cue of the published run is displayed. The standby's uploads may be refused.
--control: the standby starts 4 times.
"""

import asyncio

from support.client import require_success
from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cue_texts

SEGMENT_COUNT = 12
CUES = [(start_s + 0.1, start_s + 1.9, f"second {start_s}") for start_s in range(0, 60, 2)]
LANGUAGES = ("english", "spanish", "french", "german", "italian", "polish", "dutch", "greek")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    require_success(await cluster.upload_file(encoder.run_path, "english.vtt", build_webvtt(CUES)), "english.vtt")
    await encoder.send_inits()
    task = asyncio.create_task(encoder.send_segments(range(SEGMENT_COUNT)))
    await asyncio.sleep(6)
    for index in range(4 if IS_CONTROL else 32):
        for language in LANGUAGES:
            await cluster.upload_file(f"final/run=standby-{index}", f"{language}.vtt", build_webvtt(CUES), "gateway-2")
    if task.done():
        raise RuntimeError("the published run has ended before the standby's last upload")
    await task
    await end_stream(cluster)
    texts = await read_cue_texts(cluster)
    if missing := [text for _, _, text in CUES[:SEGMENT_COUNT] if text not in texts]:
        cluster.add_violation("lost cues", f"{missing} got 200 and are not published; published: {texts}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(gateway_count=2))
