"""Removing an ended stream discards the confirmed subtitles of the next run, whose audio and video are then published.

Promise: subtitles may arrive before their stream exists, and reach viewers with their run's video. A run that began
after the end creates the stream again, from its first sample, once the ended one has expired or is deleted.
Trigger: a stream has ended. The subtitle file of the next run gets 200, the ended stream is deleted, and that run starts.
Expected: the new stream has the track and every cue. Refusing the upload is right too.
--expiry: nobody deletes the ended stream. It expires after its window.
--control: the subtitles are uploaded after the ended stream's removal.
"""

import asyncio
import sys

from support.client import require_success
from support.environment import IS_CONTROL, log_event, wait_until
from support.gateway import GatewayCluster
from support.published import end_stream, get_stream_status, list_track_names
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.subtitles import build_webvtt, read_cues

IS_EXPIRY = "--expiry" in sys.argv
SEGMENT_COUNT = 4
CUES = [(start_s + 0.1, start_s + 1.9, f"second {start_s}") for start_s in range(0, 600, 2)]


async def remove_ended_stream(cluster: GatewayCluster) -> None:
    async def is_removed() -> bool:
        await asyncio.sleep(0.5)
        return not await get_stream_status(cluster)

    if not IS_EXPIRY:
        require_success(await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin"), "DELETE")
    if not await wait_until(is_removed, 120):
        raise RuntimeError("the ended stream still exists")


async def run_scenario(cluster: GatewayCluster) -> None:
    rehearsal = ScriptedEncoder(cluster, "a", run_path="final/run=rehearsal")
    await rehearsal.send_inits()
    await rehearsal.send_segments(range(3))
    await end_stream(cluster)
    if IS_CONTROL:
        await remove_ended_stream(cluster)
    match = ScriptedEncoder(cluster, "b", run_path="final/run=match")
    response = await cluster.upload_file(match.run_path, "english.vtt?language=en", build_webvtt(CUES))
    log_event(f"upload of english.vtt: {response.describe()}")
    if not IS_CONTROL:
        if 400 <= response.status < 500:
            return
        await remove_ended_stream(cluster)
    require_success(response, "english.vtt")
    await asyncio.sleep(2)
    await match.send_inits()
    await match.send_segments(range(SEGMENT_COUNT))
    await end_stream(cluster)
    cues = await read_cues(cluster, "english")
    if cues != CUES[:SEGMENT_COUNT]:
        tracks = await list_track_names(cluster)
        cluster.add_violation("lost cues", f"tracks={tracks} cues={cues}, expected {CUES[:SEGMENT_COUNT]}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster(settings="[gateway]\nwindow_s = 20\n" if IS_EXPIRY else ""))
