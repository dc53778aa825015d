"""A restart with one rendition fewer loses 8 to 10 s of the remaining rendition.

Promise: a restart costs one discontinuity, and a dead track costs the others no media.
Trigger: ffmpeg sends 6 s with two renditions, and is started again pause_s=4 later with one, on the same content.
Expected: all 660 frames of the remaining rendition are published.
--control: the second run has both renditions.
"""

import asyncio

from support.environment import IS_CONTROL, get_option
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    first_duration_s = get_option("first_duration_s", 6)
    await wait_for_exit(start_dash_encoder(cluster, first_duration_s, maps="-map 0:a -map 0:v -map 0:v"))
    await asyncio.sleep(get_option("pause_s", 4))
    maps = "-map 0:a -map 0:v" + " -map 0:v" * IS_CONTROL
    await wait_for_exit(start_dash_encoder(cluster, 16, get_option("options", ""), maps=maps))
    await cluster.wait_until_drained()
    expected_count = 30 * (first_duration_s + 16)
    if (frame_count := await count_published_samples(cluster, "stream1")) != expected_count:
        cluster.add_violation(
            "lost", f"{frame_count} of {expected_count} frames are published: {await cluster.get_gateway_counters()}"
        )


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
