"""A second encoder with the same run name continues the first one's segment between key frames, with 200.

Promise: each published sample has an unbroken chain from its key frame, and other samples under a used name get 409.
Trigger: two encoders with equal settings and timestamps have one run name, and send one request for each fragment. The first stops
inside a segment, and the requests of the second reach the gateway from the next fragment on.
Expected: the second encoder's frames are refused, or published only from its key frame on.
--control: the second encoder has its own run name.
"""

import asyncio
import itertools

from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder

SWITCH_POSITION = 6 * 3 + 3


async def run_scenario(cluster: GatewayCluster) -> None:
    first = ScriptedEncoder(cluster, "a", run_path="final/run=main")
    second = ScriptedEncoder(cluster, "b", run_path="final/run=backup" if IS_CONTROL else first.run_path)
    statuses = set()
    for position in range(6 * 7):
        encoder, (segment, index) = first if position < SWITCH_POSITION else second, divmod(position, 6)
        if position in (0, SWITCH_POSITION):
            await encoder.send_inits()
        for track in encoder.tracks:
            fragment = encoder.build_fragments(track, segment)[index]
            response = await cluster.upload_file(encoder.run_path, f"{track}/{position}.m4s", fragment)
            statuses.add((encoder.run, response.status))
        await asyncio.sleep(0.31)
    await asyncio.sleep(2)
    segments = await read_track(cluster, "video")
    log_event(f"statuses: {sorted(statuses)}; video: {format_segments(segments)}")
    tags = [tag for segment in segments for tag in segment.list_tags()]
    if ("a", 2, 5) not in tags:
        raise RuntimeError("the first encoder is not published")
    for previous, (run, segment, index) in itertools.pairwise(tags):
        if index and previous != (run, segment, index - 1):
            cluster.add_violation("undecodable", f"{(run, segment, index)} follows {previous} without its key frame")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
