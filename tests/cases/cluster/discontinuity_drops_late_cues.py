"""Cues that are a few seconds late get 200 or 201 and are never displayed if a discontinuity lies between their time and their arrival.

Promise: a cue that is up to 30 s late is displayed from the next part on, for its whole duration, and cues with `date`
belong to no run.
Trigger: a live captioner posts each cue with `date`, 5 s after its time. The encoder restarts.
Expected: every confirmed cue is published.
--hole: the cues go to the gateway under the run's name, and the run drops one segment of all tracks instead.
--control: no discontinuity.
"""

import asyncio
import re
import sys

from support.client import require_success
from support.environment import IS_CONTROL, get_time, log_event
from support.gateway import GatewayCluster
from support.published import end_stream, fetch_playlist
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cues

IS_DATED = "--hole" not in sys.argv
LATENESS_S = 5
# All lie in the first 12 s, whose video is published before the discontinuity.
CUE_STARTS_S = range(2, 12)


async def send_media(cluster: GatewayCluster, encoder: ScriptedEncoder) -> None:
    await encoder.send_segments(range(6))
    if IS_DATED and not IS_CONTROL:
        successor = ScriptedEncoder(cluster, "b", run_path="final/run=b")
        await successor.send_inits()
        await successor.send_segments(range(9))
        return
    await encoder.send_segments(range(6, 15), is_omitted=lambda _, segment: segment == 6 and not IS_CONTROL)


async def send_cues(cluster: GatewayCluster, encoder: ScriptedEncoder) -> None:
    start_time, first_date = get_time(), None
    for start_s in CUE_STARTS_S:
        await asyncio.sleep(start_time + start_s + LATENESS_S - get_time())
        body = build_webvtt([(start_s, start_s + 0.9, f"cue-{start_s}")])
        if IS_DATED:
            first_date = first_date or re.findall(r"PROGRAM-DATE-TIME:(\S+)", await fetch_playlist(cluster, "video"))[0]
            path = f"/v1/streams/final/tracks/english/cues?date={first_date}"
            response = await cluster.send_to_origin(path, "POST", body=body)
        else:
            response = await cluster.upload_file(encoder.run_path, "english.vtt", body)
        require_success(response, f"cue-{start_s}")


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    require_success(await cluster.upload_file(encoder.run_path, "english.vtt", build_webvtt([])), "english.vtt")
    await encoder.send_inits()
    await asyncio.gather(send_media(cluster, encoder), send_cues(cluster, encoder))
    await end_stream(cluster)
    cues = await read_cues(cluster, "english")
    log_event(f"published: {cues}")
    texts = {text for _, _, text in cues}
    if lost := [f"cue-{start_s}" for start_s in CUE_STARTS_S if f"cue-{start_s}" not in texts]:
        cluster.add_violation("lost cues", f"{lost} were confirmed, and are in no segment")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
