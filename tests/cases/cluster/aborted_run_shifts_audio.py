"""After an aborted encoder run, the next run's audio is shifted against its video for good.

Trigger: an encoder restarts, and exits again after its first audio fragment, before any video. It restarts 4 s later, and this
time its first video fragment arrives before its first audio fragment.
Expected: all of the third run is published, with unchanged bytes.
--control: the aborted run also delivers its first video fragment.
"""

import asyncio
import struct

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, list_lost_segments, read_track
from support.runner import run_case
from support.scripted_encoder import TIMESCALE, ScriptedEncoder


def get_start_s(body: bytes) -> float:
    return struct.unpack_from(">Q", body, body.index(b"tfdt") + 8)[0] / TIMESCALE


async def run_scenario(cluster) -> None:
    first_run, aborted_run, last_run = [ScriptedEncoder(cluster, run) for run in "abc"]
    await first_run.send_inits()
    await first_run.send_segments(range(5))
    await aborted_run.send_inits()
    for track in ("video", "audio") if IS_CONTROL else ("audio",):
        await cluster.upload_file(aborted_run.run_path, f"{track}/0.m4s", aborted_run.build_fragments(track, 0)[0])
    await asyncio.sleep(4)
    await last_run.send_inits()
    video_task = asyncio.create_task(last_run.send_segments(range(12), is_omitted=lambda track, _: track != "video"))
    await asyncio.sleep(0.1)
    await last_run.send_segments(range(12), is_omitted=lambda track, _: track != "audio")
    await video_task
    await cluster.wait_until_drained(10)
    for track in last_run.tracks:
        segments = await read_track(cluster, track)
        log_event(f"{track}: {format_segments(segments)}")
        _, number, index = segments[-1].list_tags()[0]
        shift_s = get_start_s(segments[-1].body) - get_start_s(last_run.build_fragments(track, number)[index])
        if shift_s:
            cluster.add_violation("shifted", f"the decode times of track {track} are shifted by {shift_s:.2f} s")
        if lost := list_lost_segments(last_run, track, [tag for segment in segments for tag in segment.list_tags()]):
            cluster.add_violation(
                "lost", f"track {track}: segments {lost} of the last run got 200 and are missing or incomplete"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
