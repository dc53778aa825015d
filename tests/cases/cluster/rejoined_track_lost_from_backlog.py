"""A track that was silent during an outage of the origins loses the media that it spooled after it returned.

Usage: rejoined_track_lost_from_backlog.py [race] [--control]
Trigger: the origins have no quorum for 36 s. In that time the audio is silent for 8 s, and then continues. 10 s later the encoder
restarts. With `race` it does not restart, and the loss depends on a race with the origin's padding, in about 1 run of 4.
Expected: the confirmed segments are published. At most 1 may be lost at the rejoin.
--control: the origins keep their quorum.
"""

import asyncio
import sys

from support.cluster import LINK_SILENT
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import list_lost_segments, read_tags
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SILENT_SEGMENTS = range(5, 9)
SEGMENT_COUNT = 30 if "race" in sys.argv else 14


async def run_scenario(cluster) -> None:
    first_run, second_run = ScriptedEncoder(cluster, "a"), ScriptedEncoder(cluster, "b")

    async def run_encoder() -> None:
        await first_run.send_inits()
        await first_run.send_segments(
            range(SEGMENT_COUNT), is_omitted=lambda track, segment: track == "audio" and segment in SILENT_SEGMENTS
        )
        if "race" not in sys.argv:
            await second_run.send_inits()
            await second_run.send_segments(range(10))

    task = asyncio.create_task(run_encoder())
    await asyncio.sleep(7)
    if not IS_CONTROL:
        cluster.set_links(cluster.origins, cluster.origins, LINK_SILENT)
    await asyncio.sleep(36)
    cluster.set_links(cluster.origins, cluster.origins)
    await task
    await cluster.wait_until_drained()
    log_event(f"gateway counters: {await cluster.get_gateway_counters()}")
    for track in first_run.tracks:
        if len(lost := list_lost_segments(first_run, track, await read_tags(cluster, track))) > 1:
            cluster.add_violation("lost", f"track {track}: segments {lost} got 200 and were never published")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
