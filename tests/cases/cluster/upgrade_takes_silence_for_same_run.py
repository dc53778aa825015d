"""After the upgrade, a standby's video continues the active encoder's segment, because both have silent audio.

Promise: each sample has an unbroken chain from its key frame, and a switch between independent encoders is at a key
frame, after a discontinuity. LIVETIER_PREVIOUS names a binary of 0.2.0.
Trigger: two independent encoders with equal settings, whose starts are 3 s apart, send silent audio, which is identical
in both. The cluster is upgraded, and the active encoder's gateway is paused for 2 s when the origins return.
`--control` gives the encoders different audio.
Expected: no period has video of both encoders.
"""

import asyncio
import dataclasses
import itertools

from support.deployment import use_previous_release
from support.environment import IS_CONTROL, log_event
from support.gateway import GatewayCluster
from support.published import format_segments, read_track
from support.runner import run_case
from support.scripted_encoder import ScriptedEncoder
from support.upgrades import terminate_nodes


class SilentEncoder(ScriptedEncoder):
    def build_fragments(self, track: str, segment: int) -> list[bytes]:
        encoder = dataclasses.replace(self, run="silence") if track == "audio" and not IS_CONTROL else self
        return ScriptedEncoder.build_fragments(encoder, track, segment)


async def run_scenario(cluster) -> None:
    async def run_encoder(run: str, gateway: str, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        encoder = SilentEncoder(cluster, run, run_path="final", gateway=gateway)
        await encoder.send_inits()
        await encoder.send_segments(range(16))

    tasks = [asyncio.create_task(run_encoder(*arguments)) for arguments in zip("ab", cluster.gateways, (0, 3))]
    await asyncio.sleep(12.8)
    await terminate_nodes(cluster, cluster.origins)
    await asyncio.sleep(5)
    cluster.binaries = {}
    for name in cluster.gateways:
        cluster.restart_nodes([name])
        await asyncio.sleep(3)
    cluster.pause_node("gateway-1")
    for name in cluster.origins:
        cluster.start_node(name)
    await cluster.wait_until_ready(cluster.origins)
    await asyncio.sleep(2)
    cluster.resume_node("gateway-1")
    cluster.restart_nodes(cluster.shields + cluster.edges)
    await asyncio.gather(*tasks)
    await cluster.wait_until_drained(10)
    segments = await read_track(cluster, "video")
    log_event(f"video: {format_segments(segments)}")
    for _, period in itertools.groupby(segments, lambda segment: segment.discontinuity):
        if len({run for segment in period for run, _, _ in segment.list_tags()}) > 1:
            cluster.add_violation("splice", "the video changes its encoder without a discontinuity")


if __name__ == "__main__":
    run_case(run_scenario, use_previous_release(GatewayCluster(gateway_count=2)))
