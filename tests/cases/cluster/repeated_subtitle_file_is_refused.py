"""The repetition of a large WebVTT file gets 400, although the first copy is committed and the repetition adds no cue.

Promise: a repeated cue is published once, and a file may have 2 MiB.
Trigger: no fault. A file of 0.9 MB with 18,000 cues is uploaded twice, as after a lost reply, or again with one more cue.
Expected: if the first upload succeeds, the second does too.
--control: the file has 6,000 cues.
"""

from support.client import require_success
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cue_texts

CUES = [(100 + index, 100.9 + index, f"this is line {index:07}") for index in range(6000 if IS_CONTROL else 18_000)]
ADDED_CUE = (12.1, 13.5, "added")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    await encoder.send_segments(range(2))
    require_success(await cluster.upload_file(encoder.run_path, "english.vtt", build_webvtt(CUES)), "the first upload")
    await encoder.send_segments(range(2, 4))
    body = build_webvtt([ADDED_CUE, *CUES])
    response = await cluster.upload_file(encoder.run_path, "english.vtt", body)
    log_event(f"the second upload of {len(body)} bytes: {response.status} {response.body[:200]}")
    await encoder.send_segments(range(4, 8))
    log_event(f"counters: {await cluster.get_gateway_counters()}")
    await end_stream(cluster)
    if "added" not in await read_cue_texts(cluster):
        cluster.add_violation("lost cue", f"the second upload got {response.status}, and its new cue is not published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
