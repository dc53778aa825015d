"""A replacement encoder continues an epoch-locked timeline with the same header, and first resends two segments.

DASH-IF Live Media Ingest (failover requirements) recommends such an overlap. Expected: each media time is published
once, without a discontinuity. --control starts the replacement at the next segment.
"""

import asyncio
import time

from support.environment import IS_CONTROL
from support.gateway import GatewayCluster
from support.published import read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def run_scenario(cluster: GatewayCluster) -> None:
    offsets_s = dict.fromkeys(("video", "audio"), int(time.time()) // 2 * 2)
    first, replacement = (ScriptedEncoder(cluster, run=run, offsets_s=offsets_s) for run in "ab")
    await first.send_inits()
    await first.send_segments(range(5))
    await replacement.send_inits()
    for segment in range(5 if IS_CONTROL else 3, 5):
        await asyncio.gather(
            *(replacement.send_segment(track, segment, is_paced=False) for track in replacement.tracks)
        )
    await replacement.send_segments(range(5, 8))
    await cluster.wait_until_drained()
    for track in first.tracks:
        positions = [tag[1:] for tag in await read_tags(cluster, track)]
        if repeated := sorted({segment for segment, index in positions if positions.count((segment, index)) > 1}):
            cluster.add_violation(
                "repeated", f"track={track}: the media times of segments {repeated} are published twice"
            )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
