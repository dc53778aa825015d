"""An SCTE-35 event that precedes the first media of a new stream gets 200, and is never signalled.

Promise: an event of an event track is signalled at its presentation time.
Trigger: no fault. The event track's first fragment, with a break at 5 s, is uploaded 1.5 s before the sections of audio and video.
Expected: the playlist has the break, or the upload is refused.
--control: the event follows the first segment.
"""

import asyncio

from support.client import require_success
from support.environment import IS_CONTROL
from support.events import EVENT_INIT, build_event_fragment, build_splice_insert, list_event_tags
from support.gateway import GatewayCluster
from support.published import end_stream
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder


async def upload_event(encoder: ScriptedEncoder):
    require_success(await encoder.cluster.upload_file(encoder.run_path, "scte35/init.mp4", EVENT_INIT), "the section")
    fragment = build_event_fragment(0, 2, [(5, build_splice_insert(7, duration_s=30))])
    return await encoder.cluster.upload_file(encoder.run_path, "scte35/0.m4s", fragment)


async def run_scenario(cluster: GatewayCluster) -> None:
    encoder = ScriptedEncoder(cluster, run_path="final/run=a")
    if not IS_CONTROL:
        if not (await upload_event(encoder)).is_success:
            return
        await asyncio.sleep(1.5)
    await encoder.send_inits()
    await encoder.send_segments([0])
    if IS_CONTROL:
        require_success(await upload_event(encoder), "the event")
    await encoder.send_segments(range(1, 5))
    await end_stream(cluster)
    if not any("SCTE35-OUT" in tag for tag in await list_event_tags(cluster)):
        cluster.add_violation("lost event", "the break got 200, but the playlist has no SCTE35-OUT")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
