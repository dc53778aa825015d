"""After a run of under 2.5 s, ffmpeg restarted on the same content loses its first segment.

Trigger: three consecutive runs on the same source, of 7 s, 1 s and 8 s.
Expected: every video frame is published.
--control: the second run lasts 3 s.
"""

import asyncio

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    durations_s = (7, 3 if IS_CONTROL else 1, 8)
    for duration_s in durations_s:
        await wait_for_exit(start_dash_encoder(cluster, duration_s))
    await asyncio.sleep(3)
    await cluster.wait_until_drained()
    await count_published_samples(cluster, "stream1")
    frame_count, expected_count = await count_published_samples(cluster, "stream0"), 30 * sum(durations_s)
    if frame_count != expected_count:
        counters = await cluster.get_gateway_counters()
        cluster.add_violation("lost media", f"{frame_count} of {expected_count} frames are published: {counters}")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
