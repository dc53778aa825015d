"""A gateway restart during a new stream's first segment defines the stream from that truncated segment (a variant of M1).

Trigger: the gateway is killed and started once part_count=2 parts of the first segment are stored.
Expected: the stream has both tracks and 2 s segments that start with key frames.
--control: the restart is 4 s later.
"""

import asyncio
import json

from support.environment import IS_CONTROL, get_option, wait_until
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster, restart_gateway
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    async def has_enough_parts() -> bool:
        return (await cluster.get_gateway_counters()).get("acknowledged_parts_total", 0) >= get_option("part_count", 2)

    encoder = start_dash_encoder(cluster, 20)
    assert await wait_until(has_enough_parts, 15)
    await asyncio.sleep(4 * IS_CONTROL)
    await restart_gateway(cluster)
    await wait_for_exit(encoder)
    await cluster.wait_until_drained()
    status = json.loads((await cluster.send_to_origin("/v1/streams/final")).body)
    tracks, duration_us = [track["name"] for track in status["tracks"]], status["segment_duration_us"]
    for track in tracks:
        await count_published_samples(cluster, track)
    if len(tracks) != 2 or duration_us != 2_000_000:
        cluster.add_violation(
            "definition", f"{tracks=}, segment_duration_us={duration_us}: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
