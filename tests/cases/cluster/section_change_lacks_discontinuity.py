"""Without a run name, a new initialization section with continuing timestamps gets its discontinuity two segments late.

Promise: a new section gives one discontinuity.
Trigger: no fault. After four segments, an encoder without a run name uploads a video section with another resolution.
Expected: each change of the section in the playlist has a discontinuity.
--control: the section does not change.
"""

import asyncio
import itertools

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final")
    await encoder.send_inits()
    await encoder.send_segments(range(4))
    encoder.width = 320 if IS_CONTROL else 640
    await encoder.send_inits(["video"])
    await encoder.send_segments(range(4, 10))
    await asyncio.sleep(2)
    for track in encoder.tracks:
        segments = await read_track(cluster, track)
        log_event(f"{track}: {format_segments(segments)}")
        for previous, segment in itertools.pairwise(segment for segment in segments if not segment.is_gap):
            if previous.init != segment.init and previous.discontinuity == segment.discontinuity:
                cluster.add_violation("no discontinuity", f"{track}: segment {segment.msn} has another section")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
