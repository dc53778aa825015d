"""Cues that arrive late together are all moved to one time. IMSC documents then replace each other, and WebVTT cues pile up.

Promise: a cue that is up to 30 s late is displayed from the next part on for its whole duration, and the following cues
keep their order.
Trigger: the text sender stalls for 10 s, and then sends its five missing segments. The video is on time.
Expected: every document that got 200 is in a published sample.
--webvtt: the sender uploads WebVTT. Expected: cues that do not overlap in the input do not start together.
--control: the sender stalls for 2 s.
"""

import asyncio
import re
import sys

from support.client import require_success
from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder, build_sample_fragment
from support.subtitles import IMSC_INIT, build_imsc_document, build_webvtt, read_cues, read_text_segments

IS_WEBVTT = "--webvtt" in sys.argv
CUE_SEGMENTS = range(10)
STALL_START_S, STALL_END_S = 6, 8 if IS_CONTROL else 16


async def send_cues(cluster: GatewayCluster, run_path: str) -> None:
    start_time = get_time()
    for segment in CUE_SEGMENTS:
        start_s, text = 2 * segment, f"cue-{segment}"
        sent_at_s = STALL_END_S if STALL_START_S <= start_s < STALL_END_S else start_s - 0.5
        await asyncio.sleep(start_time + sent_at_s - get_time())
        if IS_WEBVTT:
            path, body = "english.vtt", build_webvtt([(start_s, start_s + 2, text)])
        else:
            path = f"english/{segment}.m4s"
            body = build_sample_fragment(start_s, 2, build_imsc_document(start_s, start_s + 2, text))
        require_success(await cluster.upload_file(run_path, path, body), text)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    await encoder.send_inits()
    if not IS_WEBVTT:
        require_success(await cluster.upload_file(encoder.run_path, "english/init.mp4", IMSC_INIT), "the text section")
    await asyncio.gather(encoder.send_segments(range(18)), send_cues(cluster, encoder.run_path))
    await end_stream(cluster)
    if IS_WEBVTT:
        cues = await read_cues(cluster, "english")
        log_event(f"published: {cues}")
        if len({start_s for start_s, _, _ in cues}) < len(CUE_SEGMENTS):
            cluster.add_violation("collapsed cues", "consecutive cues are missing or start at the same time")
        return
    numbers = [
        int(number) for number in re.findall(rb"cue-(\d+)", b"".join(await read_text_segments(cluster, "english")))
    ]
    log_event(f"samples of each document: { ({number: numbers.count(number) for number in CUE_SEGMENTS}) }")
    if lost := [segment for segment in CUE_SEGMENTS if segment not in numbers]:
        cluster.add_violation("lost cues", f"the documents {lost} got 200, and are in no sample")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
