"""A rendition of a deleted stream keeps extra key frames from starting segments in the next stream (a variant of M2).

Promise: a segment starts at an extra key frame that all renditions have.
Trigger: a stream with two renditions is deleted. The next one has one rendition, and a forced key frame at 5.1 s.
Expected: every segment starts with a key frame.
--control: the deleted stream had one rendition.
"""

import asyncio

from support.environment import IS_CONTROL
from support.ffmpeg import start_dash_encoder, wait_for_exit
from support.gateway import GatewayCluster
from support.published import count_published_samples
from support.runner import run_case


async def run_scenario(cluster: GatewayCluster) -> None:
    await wait_for_exit(start_dash_encoder(cluster, 9, maps="-map 0:v -map 0:a" + " -map 0:v" * (not IS_CONTROL)))
    assert (await cluster.send_to_origin("/v1/streams/final", "DELETE", "admin")).is_success
    await asyncio.sleep(7)
    await wait_for_exit(start_dash_encoder(cluster, 16, "-vf hflip -af volume=0.5 -force_key_frames 5.1"))
    await cluster.wait_until_drained()
    await count_published_samples(cluster, "stream0")
    if segment_count := (await cluster.get_gateway_counters()).get('failures_total{reason="missing_key_frame"}'):
        cluster.add_violation("key frame", f"{segment_count} segments start without a key frame")


if __name__ == "__main__":
    run_case(run_scenario, GatewayCluster())
